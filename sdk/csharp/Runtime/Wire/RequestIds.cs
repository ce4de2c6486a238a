using System;
using System.Security.Cryptography;

namespace Edgeward.Wire
{
    /// <summary>Makes request IDs, which are UUIDv7s as text.</summary>
    internal static class RequestIds
    {
        private const int RandomBytes = 10;

        private static readonly RandomNumberGenerator Generator = RandomNumberGenerator.Create();

        /// <summary>Random bytes are drawn in bulk, since each draw is a system call. It is its own lock.</summary>
        private static readonly byte[] Pool = new byte[64 * RandomBytes];

        private static int s_used = Pool.Length;

        /// <summary>A random number other than zero, by which a partition knows a repeat of a move or a pin.</summary>
        public static long CreateMoveId()
        {
            var bytes = new byte[sizeof(long)];
            lock (Pool) Generator.GetBytes(bytes);
            return BitConverter.ToInt64(bytes, 0) | 1;
        }

        public static string Create(DateTimeOffset now)
        {
            long time = now.ToUnixTimeMilliseconds();
            Guid id;
            lock (Pool)
            {
                if (s_used == Pool.Length)
                {
                    Generator.GetBytes(Pool);
                    s_used = 0;
                }
                int at = s_used;
                s_used += RandomBytes;
                short version = (short)(0x7000 | (Pool[at] & 0x0f) << 8 | Pool[at + 1]);
                byte variant = (byte)(0x80 | Pool[at + 2] & 0x3f);
                id = new Guid(
                    unchecked((int)(time >> 16)), unchecked((short)time), version, variant,
                    Pool[at + 3], Pool[at + 4], Pool[at + 5], Pool[at + 6], Pool[at + 7], Pool[at + 8], Pool[at + 9]);
            }
            return id.ToString();
        }
    }
}
