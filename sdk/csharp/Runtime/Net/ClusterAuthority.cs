using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Net;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;
using System.Text;

namespace Edgeward.Net
{
    /// <summary>
    /// Checks nodes' certificates against a cluster's <c>ca.pem</c>. <see cref="X509Chain"/> would be the tool for this,
    /// but Mono's throws for elliptic-curve keys. The authority signs only nodes' certificates, and signs them
    /// directly, so there is no chain to build.
    /// </summary>
    internal sealed class ClusterAuthority
    {
        private const string PemBegin = "-----BEGIN CERTIFICATE-----";
        private const string KeyUsageOid = "2.5.29.15";
        private const string SubjectAltNameOid = "2.5.29.17";
        private const string BasicConstraintsOid = "2.5.29.19";
        private const string NameConstraintsOid = "2.5.29.30";
        private const string ExtendedKeyUsageOid = "2.5.29.37";
        private const byte IntegerTag = 0x02;
        private const byte BitStringTag = 0x03;
        private const byte OctetStringTag = 0x04;
        private const byte OidTag = 0x06;
        private const byte SequenceTag = 0x30;
        private const byte DnsNameTag = 0x82;
        private const byte IpAddressTag = 0x87;
        private const int AlgorithmField = 2;
        private const int IssuerField = 3;
        private const int SubjectField = 5;
        private const int PublicKeyField = 6;
        private const int MaxRemembered = 4096;

        private static readonly string[] KnownExtensions = { KeyUsageOid, SubjectAltNameOid, BasicConstraintsOid, ExtendedKeyUsageOid };
        private static readonly byte[] NameTags = { 0xa0, 0x81, DnsNameTag, 0xa3, 0xa4, 0xa5, 0x86, IpAddressTag, 0x88 };
        private static readonly byte[] ServerAuthOid = { 0x2b, 0x06, 0x01, 0x05, 0x05, 0x07, 0x03, 0x01 };
        private static readonly byte[] P256Oid = { 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07 };
        private static readonly byte[] P384Oid = { 0x2b, 0x81, 0x04, 0x00, 0x22 };

        private readonly List<Verifier> _authorities;

        /// <summary>The set of certificates that have the authority's signature, which takes milliseconds to find out.</summary>
        private readonly ConcurrentDictionary<Bytes, bool> _signed = new ConcurrentDictionary<Bytes, bool>();

        public ClusterAuthority(string pem)
        {
            try
            {
                _authorities = pem.Split(new[] { PemBegin }, StringSplitOptions.None).Skip(1)
                    .Select(block => ReadAuthority(Convert.FromBase64String(block.Split('-')[0]))).ToList();
            }
            catch (Exception failure) when (IsMalformed(failure))
            {
                throw new ArgumentException("The authority must be the text of a cluster's ca.pem. " + failure.Message, failure);
            }
            if (_authorities.Count == 0) throw new ArgumentException("The authority must be the text of a cluster's ca.pem.");
        }

        private delegate bool Verifier(DerValue signed, byte[] r, byte[] s);

        /// <summary>Whether the certificate is this authority's, is for a server, is valid at this time, and names this host.</summary>
        public bool HasIssued(byte[] der, string host, DateTime utcNow)
        {
            if (der == null) return false;
            try
            {
                if (!_signed.ContainsKey(der))
                {
                    if (!IsSigned(der)) return false;
                    if (_signed.Count >= MaxRemembered) _signed.Clear();
                    _signed[der] = true;
                }
                using (var certificate = new X509Certificate2(der))
                {
                    return certificate.NotBefore.ToUniversalTime() <= utcNow && utcNow <= certificate.NotAfter.ToUniversalTime()
                        && IsForServer(certificate) && Names(certificate, host);
                }
            }
            catch (Exception failure) when (IsMalformed(failure))
            {
                return false;
            }
        }

        private static bool IsMalformed(Exception failure) =>
            failure is FormatException || failure is ArgumentException || failure is CryptographicException;

        private static Verifier ReadAuthority(byte[] der)
        {
            List<DerValue> fields = DerValue.Parse(der).Children[0].Children, keyInfo = fields[PublicKeyField].Children;
            byte[] oid = keyInfo[0].Children.ElementAtOrDefault(1)?.Content ?? new byte[0], key = keyInfo[1].Content.Skip(1).ToArray();
            EllipticCurve curve = oid.SequenceEqual(P256Oid) ? EllipticCurve.P256 : oid.SequenceEqual(P384Oid) ? EllipticCurve.P384 : null;
            if (curve == null || !curve.Contains(key)) throw new FormatException("Its key is not an uncompressed point of P-256 or P-384.");
            using (var certificate = new X509Certificate2(der))
            {
                if (!IsAuthority(certificate)) throw new FormatException("It holds a certificate that is not an authority's.");
                if (certificate.Extensions[NameConstraintsOid] != null) throw new FormatException("It has name constraints, which the SDK cannot enforce.");
            }
            byte[] name = fields[SubjectField].Encoded;
            return (signed, r, s) => signed.Children[IssuerField].Encoded.SequenceEqual(name) && curve.Verify(key, signed.Encoded, r, s);
        }

        private static bool IsAuthority(X509Certificate2 certificate) =>
            certificate.Extensions.OfType<X509BasicConstraintsExtension>().Any(constraints => constraints.CertificateAuthority);

        private static bool IsForServer(X509Certificate2 certificate) =>
            !IsAuthority(certificate) && MaySignHandshakes(certificate)
            && certificate.Extensions.Cast<X509Extension>().All(extension => !extension.Critical || KnownExtensions.Contains(extension.Oid.Value))
            && certificate.Extensions.OfType<X509EnhancedKeyUsageExtension>()
                .All(extension => ReadList(extension, OidTag).Any(usage => usage.Content.SequenceEqual(ServerAuthOid)));

        private static List<DerValue> ReadList(X509Extension extension, params byte[] tags)
        {
            DerValue list = DerValue.Parse(extension.RawData);
            bool isSound = list.Tag == SequenceTag && list.Children.All(item => tags.Contains(item.Tag));
            return isSound ? list.Children : throw new FormatException("An extension is malformed.");
        }

        private static bool MaySignHandshakes(X509Certificate2 certificate)
        {
            X509Extension extension = certificate.Extensions[KeyUsageOid];
            if (extension == null) return true;
            DerValue usage = DerValue.Parse(extension.RawData);
            byte[] bits = usage.Content;
            // The count of unused bits comes first, and then the bit for digital signatures.
            return usage.Tag == BitStringTag && bits.Length > 1 && bits[0] < 8 && bits[1] >= 0x80;
        }

        private static bool Names(X509Certificate2 certificate, string host)
        {
            X509Extension extension = certificate.Extensions[SubjectAltNameOid];
            if (extension == null) return false;
            List<DerValue> names = ReadList(extension, NameTags);
            return IPAddress.TryParse(host, out IPAddress address)
                ? names.Any(name => name.Tag == IpAddressTag && name.Content.SequenceEqual(address.GetAddressBytes()))
                : names.Any(name => name.Tag == DnsNameTag && host.Equals(Encoding.ASCII.GetString(name.Content), StringComparison.OrdinalIgnoreCase));
        }

        private static byte[] ReadPositive(DerValue integer)
        {
            byte[] digits = integer.Content;
            bool isShortest = digits.Length > 0 && (digits[0] != 0 || (digits.Length > 1 && digits[1] >= 0x80));
            return integer.Tag == IntegerTag && isShortest && digits[0] < 0x80 ? digits : throw new FormatException("A number is not positive, or is padded.");
        }

        /// <summary>
        /// The authority's key decides how it is checked, whatever algorithm the certificate claims. What the signature does not cover
        /// must have its one correct form, so that the runtime cannot read other contents into the same bytes.
        /// </summary>
        private bool IsSigned(byte[] der)
        {
            DerValue whole = DerValue.Parse(der);
            List<DerValue> parts = whole.Children;
            if (whole.Tag != SequenceTag || parts.Count != 3 || parts[2].Tag != BitStringTag || parts[2].Content.FirstOrDefault() != 0) return false;
            if (!parts[1].Encoded.SequenceEqual(parts[0].Children[AlgorithmField].Encoded)) return false;
            List<DerValue> fields = parts[0].Children, extensions = fields[fields.Count - 1].Children[0].Children;
            if (extensions.Any(extension => extension.Children.LastOrDefault()?.Tag != OctetStringTag)) return false;
            DerValue signature = DerValue.Parse(parts[2].Content.Skip(1).ToArray());
            List<byte[]> numbers = signature.Children.ConvertAll(ReadPositive);
            return signature.Tag == SequenceTag && numbers.Count == 2 && _authorities.Any(verify => verify(parts[0], numbers[0], numbers[1]));
        }

        /// <summary>One tag, length and content of ASN.1's encoding.</summary>
        private sealed class DerValue
        {
            private readonly int _headBytes;

            private DerValue(byte[] bytes, int offset)
            {
                if (bytes.Length - offset < 2) throw new FormatException("A value is cut short.");
                int length = bytes[offset + 1];
                int lengthBytes = length < 0x80 ? 0 : length - 0x80;
                _headBytes = 2 + lengthBytes;
                if (length >= 0x80) length = bytes.Skip(offset + 2).Take(lengthBytes).Aggregate(0, (sum, next) => sum << 8 | next);
                if (lengthBytes > 2 || _headBytes + length > bytes.Length - offset) throw new FormatException("A value is cut short.");
                if (_headBytes != (length < 0x80 ? 2 : length < 0x100 ? 3 : 4) || bytes[offset + 1] == 0x80) throw new FormatException("A length is not in its shortest form.");
                Encoded = new ArraySegment<byte>(bytes, offset, _headBytes + length).ToArray();
            }

            public byte[] Encoded { get; }

            public byte Tag => Encoded[0];

            public byte[] Content => Encoded.Skip(_headBytes).ToArray();

            public List<DerValue> Children
            {
                get
                {
                    var children = new List<DerValue>();
                    for (int at = _headBytes; at < Encoded.Length; at += children.Last().Encoded.Length) children.Add(new DerValue(Encoded, at));
                    return children;
                }
            }

            public static DerValue Parse(byte[] bytes)
            {
                var value = new DerValue(bytes, 0);
                return value.Encoded.Length == bytes.Length ? value : throw new FormatException("Something follows a value.");
            }
        }
    }
}
