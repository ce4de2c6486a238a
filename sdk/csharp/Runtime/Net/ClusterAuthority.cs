using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Net;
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
        private const byte ExtensionsTag = 0xa3;
        private const byte DnsNameTag = 0x82;
        private const byte IpAddressTag = 0x87;
        private const int MaxRemembered = 4096;

        private static readonly byte[] SubjectAltNameOid = { 0x55, 0x1d, 0x11 };
        private static readonly byte[] P256Oid = { 0x2a, 0x86, 0x48, 0xce, 0x3d, 0x03, 0x01, 0x07 };
        private static readonly byte[] P384Oid = { 0x2b, 0x81, 0x04, 0x00, 0x22 };

        private readonly List<Verifier> _publicKeys;

        /// <summary>Whether each certificate has the authority's signature, which takes milliseconds to find out.</summary>
        private readonly ConcurrentDictionary<Bytes, bool> _isSigned = new ConcurrentDictionary<Bytes, bool>();

        public ClusterAuthority(string pem)
        {
            try
            {
                _publicKeys = pem.Split(new[] { PemBegin }, StringSplitOptions.None).Skip(1)
                    .Select(block => ReadPublicKey(Convert.FromBase64String(block.Split('-')[0]))).ToList();
            }
            catch (Exception malformed) when (malformed is FormatException || malformed is ArgumentException)
            {
                throw new ArgumentException("The authority must be the text of a cluster's ca.pem.", malformed);
            }
            if (_publicKeys.Count == 0) throw new ArgumentException("The authority must be the text of a cluster's ca.pem.");
        }

        private delegate bool Verifier(byte[] message, byte[] r, byte[] s);

        /// <summary>Whether the certificate is this authority's, is valid at this time, and names this host.</summary>
        public bool HasIssued(X509Certificate certificate, string host, DateTime utcNow)
        {
            if (certificate == null) return false;
            byte[] der = certificate.GetRawCertData();
            try
            {
                if (_isSigned.Count > MaxRemembered) _isSigned.Clear();
                if (!_isSigned.GetOrAdd(der, key => IsSigned(der))) return false;
                using (var parsed = new X509Certificate2(der))
                {
                    return parsed.NotBefore.ToUniversalTime() <= utcNow && utcNow <= parsed.NotAfter.ToUniversalTime() && Names(der, host);
                }
            }
            catch (Exception malformed) when (malformed is FormatException || malformed is ArgumentException)
            {
                return false;
            }
        }

        private static List<DerValue> Fields(byte[] certificate) => DerValue.Parse(certificate).Children[0].Children;

        private static Verifier ReadPublicKey(byte[] certificate)
        {
            List<DerValue> keyInfo = Fields(certificate)[6].Children;
            byte[] oid = keyInfo[0].Children[1].Content, key = keyInfo[1].Content.Skip(1).ToArray();
            EllipticCurve curve = oid.SequenceEqual(P256Oid) ? EllipticCurve.P256 : oid.SequenceEqual(P384Oid) ? EllipticCurve.P384 : null;
            if (curve == null) throw new FormatException("Its key is on neither P-256 nor P-384.");
            return (message, r, s) => curve.Verify(key, message, r, s);
        }

        private static bool Names(byte[] certificate, string host)
        {
            IEnumerable<DerValue> names = Fields(certificate).Where(field => field.Tag == ExtensionsTag)
                .SelectMany(field => field.Children[0].Children).Select(extension => extension.Children)
                .Where(extension => extension[0].Content.SequenceEqual(SubjectAltNameOid))
                .SelectMany(extension => extension.Last().Children[0].Children);
            return IPAddress.TryParse(host, out IPAddress address)
                ? names.Any(name => name.Tag == IpAddressTag && name.Content.SequenceEqual(address.GetAddressBytes()))
                : names.Any(name => name.Tag == DnsNameTag && host.Equals(Encoding.ASCII.GetString(name.Content), StringComparison.OrdinalIgnoreCase));
        }

        /// <summary>The authority's key decides how it is checked, whatever algorithm the certificate claims.</summary>
        private bool IsSigned(byte[] certificate)
        {
            List<DerValue> parts = DerValue.Parse(certificate).Children;
            List<DerValue> signature = DerValue.Parse(parts[2].Content.Skip(1).ToArray()).Children;
            return _publicKeys.Any(verify => verify(parts[0].Encoded, signature[0].Content, signature[1].Content));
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

            public static DerValue Parse(byte[] bytes) => new DerValue(bytes, 0);
        }
    }
}
