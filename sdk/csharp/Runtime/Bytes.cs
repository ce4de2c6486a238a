using System;
using System.Globalization;
using System.Text;

namespace Edgeward
{
    /// <summary>A key, a value or a partition's name. Strings convert to it as UTF-8, and arrays without being copied.</summary>
    public struct Bytes : IEquatable<Bytes>
    {
        private readonly byte[] _array;

        private Bytes(byte[] array)
        {
            _array = array;
        }

        /// <summary>The number of bytes.</summary>
        public int Length => Array.Length;

        internal byte[] Array => _array ?? System.Array.Empty<byte>();

        /// <summary>One of the bytes.</summary>
        public byte this[int index] => Array[index];

        /// <summary>Encodes text as UTF-8.</summary>
        public static implicit operator Bytes(string text) => new Bytes(Encoding.UTF8.GetBytes(text));

        /// <summary>Wraps an array. A call has copied a key or value by the time that it returns its task.</summary>
        public static implicit operator Bytes(byte[] array) => new Bytes(array ?? throw new ArgumentNullException(nameof(array)));

        /// <summary>Compares the contents.</summary>
        public static bool operator ==(Bytes left, Bytes right) => left.Equals(right);

        /// <summary>Compares the contents.</summary>
        public static bool operator !=(Bytes left, Bytes right) => !left.Equals(right);

        /// <summary>Returns a copy.</summary>
        public byte[] ToArray() => (byte[])Array.Clone();

        /// <summary>For a call that needs the bytes after it has returned, when its caller may have changed the array.</summary>
        internal Bytes Copy() => ToArray();

        /// <summary>Decodes the bytes as UTF-8.</summary>
        public override string ToString() => Encoding.UTF8.GetString(Array);

        /// <summary>Reads the decimal text that an add or a max keeps.</summary>
        /// <exception cref="FormatException">It is not an integer.</exception>
        public long ToInt64() => long.Parse(ToString(), NumberStyles.AllowLeadingSign, CultureInfo.InvariantCulture);

        /// <inheritdoc/>
        public bool Equals(Bytes other)
        {
            byte[] left = Array, right = other.Array;
            if (left.Length != right.Length) return false;
            for (int i = 0; i < left.Length; i++)
            {
                if (left[i] != right[i]) return false;
            }
            return true;
        }

        /// <inheritdoc/>
        public override bool Equals(object other) => other is Bytes && Equals((Bytes)other);

        /// <inheritdoc/>
        public override int GetHashCode()
        {
            // This is FNV-1a.
            uint hash = 0x811c9dc5;
            foreach (byte next in Array) hash = unchecked((hash ^ next) * 0x1000193);
            return unchecked((int)hash);
        }
    }
}
