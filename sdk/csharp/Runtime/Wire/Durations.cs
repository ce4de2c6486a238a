using System;

namespace Edgeward.Wire
{
    /// <summary>Checks the durations that callers give.</summary>
    internal static class Durations
    {
        /// <summary>Timers and the wire both count milliseconds in 32 bits.</summary>
        private static readonly TimeSpan LongestTimeout = TimeSpan.FromMilliseconds(int.MaxValue);

        /// <summary>Rounds up, so that a short time does not become no time.</summary>
        public static long? ToMilliseconds(TimeSpan? duration, string parameter)
        {
            if (duration < TimeSpan.Zero) throw new ArgumentOutOfRangeException(parameter, "A duration cannot be negative.");
            return duration.HasValue ? (long)Math.Ceiling(duration.Value.TotalMilliseconds) : (long?)null;
        }

        public static TimeSpan CheckTimeout(TimeSpan timeout, string parameter)
        {
            if (timeout <= TimeSpan.Zero) throw new ArgumentOutOfRangeException(parameter, "A timeout must be positive.");
            return timeout < LongestTimeout ? timeout : LongestTimeout;
        }
    }
}
