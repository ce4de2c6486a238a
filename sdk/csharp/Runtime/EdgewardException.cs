using System;
using System.Threading;

namespace Edgeward
{
    /// <summary>What became of a call that failed, over all its attempts.</summary>
    public enum Fate
    {
        /// <summary>It applies once or never. Repeat it only with <see cref="EdgewardException.RequestId"/>.</summary>
        Unknown = 0,

        /// <summary>It was not applied and never will be. Trying again may work.</summary>
        Retry = 1,

        /// <summary>It was not applied, and trying again will not help.</summary>
        Refused = 2,
    }

    /// <summary>A call has failed. The SDK has already made the retries that its time allowed.</summary>
    public sealed class EdgewardException : Exception
    {
        internal EdgewardException(ErrorReason reason, Fate fate, string message, WriteId id, int retryAfterMs) : base(message)
        {
            Reason = reason;
            Fate = fate;
            RequestId = id?.Text;
            BirthZone = id?.BirthZone;
            RetryAfter = TimeSpan.FromMilliseconds(retryAfterMs);
        }

        /// <summary>Why it failed.</summary>
        public ErrorReason Reason { get; }

        /// <summary>What the caller may conclude.</summary>
        public Fate Fate { get; }

        /// <summary>For a write whose fate is unknown, the ID to repeat it with or to ask about. Otherwise null.</summary>
        public string RequestId { get; }

        /// <summary>For such a write that asked for an issued name, the zone to repeat it with. Otherwise null.</summary>
        public string BirthZone { get; }

        /// <summary>Another attempt is of no use until this much time has passed. It is usually zero.</summary>
        public TimeSpan RetryAfter { get; }
    }

    /// <summary>
    /// A write was canceled after it had been sent, or had a request ID of the caller's, so its fate is unknown. A write that ends with any other
    /// <see cref="OperationCanceledException"/> was not applied and never will be.
    /// </summary>
    public sealed class WriteCanceledException : OperationCanceledException
    {
        internal WriteCanceledException(WriteId id, CancellationToken token) : base("The write was canceled, but may yet apply.", token)
        {
            RequestId = id.Text;
            BirthZone = id.BirthZone;
        }

        /// <summary>The ID to repeat the write with, or to ask about.</summary>
        public string RequestId { get; }

        /// <summary>If it asked for an issued name, the zone to repeat it with. Otherwise null.</summary>
        public string BirthZone { get; }
    }
}
