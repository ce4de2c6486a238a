using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Numerics;
using System.Security.Cryptography;

namespace Edgeward.Net
{
    /// <summary>
    /// Verifies ECDSA signatures (FIPS 186-4), which Mono's <c>ECDsa</c> does not implement.
    /// It handles only public values, so it need not run in constant time.
    /// </summary>
    internal sealed class EllipticCurve
    {
        public static readonly EllipticCurve P256 = new EllipticCurve(
            () => new SHA256Managed(),
            prime: "ffffffff00000001000000000000000000000000ffffffffffffffffffffffff",
            order: "ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551",
            b: "5ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604b",
            x: "6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296",
            y: "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5");

        public static readonly EllipticCurve P384 = new EllipticCurve(
            () => new SHA384Managed(),
            prime: "fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffeffffffff0000000000000000ffffffff",
            order: "ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973",
            b: "b3312fa7e23ee7e4988e056be3f82d19181d9c6efe8141120314088f5013875ac656398d8a2ed19d2a85c8edd3ec2aef",
            x: "aa87ca22be8b05378eb1c71ef320ad746e1d3b628ba79b9859f741e082542a385502f25dbf55296c3a545e3872760ab7",
            y: "3617de4a96262c6f5d9e98bf9292dc29f8f41dbd289a147ce9da3113b5f0b8c00a60b1ce1d7e819d7a431d7c90ea0e5f");

        private const int A = -3;
        private const byte Uncompressed = 4;

        private readonly Func<HashAlgorithm> _createHash;
        private readonly int _size;
        private readonly BigInteger _prime;
        private readonly BigInteger _order;
        private readonly BigInteger _threeB;
        private readonly Point _generator;

        private EllipticCurve(Func<HashAlgorithm> createHash, string prime, string order, string b, string x, string y)
        {
            _createHash = createHash;
            _size = prime.Length / 2;
            _prime = Hex(prime);
            _order = Hex(order);
            _threeB = 3 * Hex(b);
            _generator = new Point(Hex(x), Hex(y), 1);
        }

        /// <summary>Whether the key is an uncompressed point of this curve. The order is prime, so any such point is a valid key.</summary>
        public bool Contains(byte[] publicKey)
        {
            if (publicKey.Length != 1 + 2 * _size || publicKey[0] != Uncompressed) return false;
            Point key = ToPoint(publicKey);
            return key.X < _prime && key.Y < _prime && Reduce(3 * (key.Y * key.Y - key.X * key.X * key.X - A * key.X) - _threeB).IsZero;
        }

        /// <summary>The curve must contain the key, and the hash is the one of the curve's size. Numbers are big-endian.</summary>
        public bool Verify(byte[] publicKey, byte[] message, byte[] rBytes, byte[] sBytes)
        {
            BigInteger r = Unsigned(rBytes), s = Unsigned(sBytes);
            if (r.IsZero || s.IsZero || r >= _order || s >= _order) return false;
            byte[] hash;
            using (HashAlgorithm algorithm = _createHash()) hash = algorithm.ComputeHash(message);
            Point key = ToPoint(publicKey);
            BigInteger inverse = Invert(s, _order);
            BigInteger u1 = Unsigned(hash) * inverse % _order, u2 = r * inverse % _order;

            // This is u1 * generator + u2 * key.
            Point[] addends = { null, _generator, key, Add(_generator, key) };
            var sum = new Point(0, 1, 0);
            for (int bit = 8 * _size - 1; bit >= 0; bit--)
            {
                sum = Add(sum, sum);
                Point addend = addends[((u1 >> bit).IsEven ? 0 : 1) + ((u2 >> bit).IsEven ? 0 : 2)];
                if (addend != null) sum = Add(sum, addend);
            }
            return !sum.Z.IsZero && sum.X * Invert(sum.Z, _prime) % _prime % _order == r;
        }

        private static BigInteger Hex(string digits) => BigInteger.Parse("0" + digits, NumberStyles.HexNumber, CultureInfo.InvariantCulture);

        private static BigInteger Unsigned(IEnumerable<byte> bigEndian) => new BigInteger(bigEndian.Reverse().Concat(new byte[1]).ToArray());

        private static BigInteger Invert(BigInteger value, BigInteger prime) => BigInteger.ModPow(value, prime - 2, prime);

        private Point ToPoint(byte[] key) => new Point(Unsigned(key.Skip(1).Take(_size)), Unsigned(key.Skip(1 + _size)), 1);

        /// <summary>The complete formula of Renes, Costello and Batina (2016), which has no special cases.</summary>
        private Point Add(Point p, Point q)
        {
            BigInteger xx = p.X * q.X, yy = p.Y * q.Y, zz = p.Z * q.Z;
            BigInteger xy = p.X * q.Y + q.X * p.Y, xz = p.X * q.Z + q.X * p.Z, yz = p.Y * q.Z + q.Y * p.Z;
            BigInteger t = A * xz + _threeB * zz;
            BigInteger u = Reduce(yy - t), v = Reduce(yy + t), w = Reduce(A * xx + _threeB * xz - A * A * zz), s = 3 * xx + A * zz;
            return new Point(Reduce(xy * u - yz * w), Reduce(s * w + v * u), Reduce(yz * v + xy * s));
        }

        private BigInteger Reduce(BigInteger value)
        {
            value %= _prime;
            return value.Sign < 0 ? value + _prime : value;
        }

        /// <summary>In projective coordinates.</summary>
        private sealed class Point
        {
            public Point(BigInteger x, BigInteger y, BigInteger z)
            {
                X = x;
                Y = y;
                Z = z;
            }

            public BigInteger X { get; }

            public BigInteger Y { get; }

            public BigInteger Z { get; }
        }
    }
}
