using System;

namespace Edgeward.Dispatch
{
    internal static class RandomExtensions
    {
        /// <summary>Between half and all of a time.</summary>
        public static double Jitter(this Random random, double ms) => ms * (1 + random.NextDouble()) / 2;
    }
}
