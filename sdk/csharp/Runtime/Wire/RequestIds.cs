using System;

namespace Edgeward.Wire
{
    /// <summary>
    /// Makes request IDs, which are UUIDv7s as text. The random bits of each come from the system, by way of a new
    /// <see cref="Guid"/>, since each copy of an image of the process would use the same pool or generator.
    /// </summary>
    internal static class RequestIds
    {
        /// <summary>A random number other than zero, by which a partition knows a repeat of a move or a pin.</summary>
        public static long CreateMoveId() => BitConverter.ToInt64(Guid.NewGuid().ToByteArray(), 8) | 1;

        public static string Create(DateTimeOffset now)
        {
            long time = now.ToUnixTimeMilliseconds();
            byte[] random = Guid.NewGuid().ToByteArray();
            short version = (short)(0x7000 | (random[0] & 0x0f) << 8 | random[1]);
            // The ninth byte has the variant already.
            return new Guid(
                unchecked((int)(time >> 16)), unchecked((short)time), version,
                random[8], random[9], random[10], random[11], random[12], random[13], random[14], random[15]).ToString();
        }
    }
}
