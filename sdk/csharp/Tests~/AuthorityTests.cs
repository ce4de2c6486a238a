using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Security.Cryptography.X509Certificates;
using Edgeward.Net;

namespace Edgeward.Tests
{
    /// <summary>Attacks the verification of certificates, with ones that OpenSSL has made.</summary>
    internal sealed partial class AuthorityTests
    {
        private const string Host = "10.0.0.1";
        private const string Names = "-addext subjectAltName=DNS:n0.example,IP:" + Host;
        private const string Leaf = Names + " -addext basicConstraints=critical,CA:false";
        private const string ByAuthority = "-CA ca.pem -CAkey ca.key ";

        private readonly string _folder;
        private readonly int _bits;
        private readonly DateTime _now = DateTime.UtcNow.AddHours(1);
        private readonly byte[] _root;
        private readonly byte[] _genuine;
        private readonly ClusterAuthority _authority;

        private AuthorityTests(string folder, int bits)
        {
            _folder = folder;
            _bits = bits;
            _root = Make("ca", "");
            _genuine = Make("genuine", ByAuthority + Leaf);
            _authority = Trust(_root);
        }

        public static void Run(Suite suite)
        {
            var tests = new Dictionary<string, Action<AuthorityTests>>
            {
                ["a certificate passes only for its hosts and times"] = it => it.HostsAndTimes(),
                ["only the authority's own signature passes"] = it => it.Forgeries(),
                ["a certificate that is not for a server is refused"] = it => it.OtherPurposes(),
                ["a signature that is out of range or padded is refused"] = it => it.Signatures(),
                ["a certificate that is altered or cut short is refused"] = it => it.Damage(),
                ["a node's certificate cannot be the authority"] = it => it.LeafAsAuthority(),
                ["an authority's key must be on its curve"] = it => it.KeysOffTheCurve(),
                ["an authority that the SDK cannot follow is refused"] = it => it.UnsupportedAuthorities(),
                ["no mutation passes that OpenSSL refuses"] = it => it.Mutations(),
                ["signatures by many keys get OpenSSL's verdict"] = it => it.ManyKeys(),
            };
            foreach (int bits in new[] { 256, 384 })
            {
                foreach (KeyValuePair<string, Action<AuthorityTests>> test in tests)
                {
                    suite.Test($"authority: {test.Key}, on P-{bits}", () =>
                    {
                        DirectoryInfo folder = Directory.CreateDirectory(Path.Combine(Path.GetTempPath(), Path.GetRandomFileName()));
                        try
                        {
                            test.Value(new AuthorityTests(folder.FullName, bits));
                        }
                        finally
                        {
                            folder.Delete(true);
                        }
                    });
                }
            }

            suite.Test("authority: text that is no certificate is refused", () =>
            {
                Assert.Throws<ArgumentException>(() => new ClusterAuthority("ca.pem"));
                Assert.Throws<ArgumentException>(() => new ClusterAuthority("-----BEGIN CERTIFICATE-----\nMAMCAQE=\n-----END CERTIFICATE-----"));
            });
        }

        private static ClusterAuthority Trust(params byte[][] roots) => new ClusterAuthority(string.Concat(
            roots.Select(root => $"-----BEGIN CERTIFICATE-----\n{Convert.ToBase64String(root)}\n-----END CERTIFICATE-----\n")));

        private static byte[] Der(byte tag, params byte[][] parts)
        {
            byte[] content = parts.SelectMany(part => part).ToArray();
            byte high = (byte)(content.Length >> 8), low = (byte)content.Length;
            byte[] head = high > 0 ? new byte[] { tag, 0x82, high, low } : low >= 0x80 ? new byte[] { tag, 0x81, low } : new[] { tag, low };
            return head.Concat(content).ToArray();
        }

        private static byte[] Integer(string hex) =>
            Der(2, Enumerable.Range(0, hex.Length / 2).Select(at => Convert.ToByte(hex.Substring(2 * at, 2), 16)).ToArray());

        private void HostsAndTimes()
        {
            Assert.True(_authority.HasIssued(_genuine, "N0.example", _now) && _authority.HasIssued(_genuine, Host, _now), "a good one was refused");
            Assert.True(Trust(Make("other", ""), _root).HasIssued(_genuine, Host, _now), "the second of two authorities was ignored");
            foreach (string host in new[] { "n1.example", "n0.example.org", "example", "10.0.0.2", "same" })
            {
                Assert.True(!_authority.HasIssued(_genuine, host, _now), host);
            }
            foreach (int days in new[] { -1, 3 }) Assert.True(!_authority.HasIssued(_genuine, Host, _now.AddDays(days)), "it was not in date");
        }

        private void Forgeries()
        {
            Refuses(null, "no certificate");
            Refuses(Make("impostor", Names), "a self-signed certificate");
            Refuses(Make("forged", $"-CA impostor.pem -CAkey impostor.key {Leaf}"), "a namesake's signature");
            Refuses(Make("by-node", $"-CA genuine.pem -CAkey genuine.key {Leaf}"), "a node's signature");
            Refuses(Make("rsa", Leaf, "rsa:2048"), "an RSA signature");
            Refuses(Make("weak", $"{ByAuthority}{Leaf} -sha1"), "a signature over SHA-1");
            OpenSsl("req -x509 -key ca.key -subj /CN=renamed -out renamed.pem");
            Refuses(Make("misissued", $"-CA renamed.pem -CAkey ca.key {Leaf}"), "another issuer's name");
        }

        private void OtherPurposes()
        {
            Refuses(Make("client", $"{ByAuthority}{Leaf} -addext extendedKeyUsage=clientAuth"), "a client's certificate");
            Refuses(Make("lister", $"{ByAuthority}{Leaf} -addext keyUsage=critical,cRLSign"), "a key that may not sign a handshake");
            Refuses(Make("intermediate", ByAuthority + Names), "an intermediate authority");
            Refuses(Make("restricted", $"{ByAuthority}{Leaf} -addext 1.2.3.4=critical,ASN1:NULL"), "an unknown critical extension");
            byte[] node = Make("node", $"{ByAuthority}{Leaf} -addext extendedKeyUsage=serverAuth,clientAuth -addext keyUsage=critical,digitalSignature");
            Assert.True(_authority.HasIssued(node, Host, _now), "a node's certificate was refused");
        }

        private void Signatures()
        {
            // The signed part has a head of 4 bytes, as the whole has. The algorithm takes 12, and the signature's two heads take 5.
            byte[] signed = _genuine.Skip(4).Take(4 + (_genuine[6] << 8 | _genuine[7])).ToArray();
            byte[] algorithm = _genuine.Skip(4 + signed.Length).Take(12).ToArray(), both = _genuine.Skip(4 + signed.Length + 12 + 5).ToArray();
            byte[] r = both.Take(2 + both[1]).ToArray(), s = both.Skip(r.Length).ToArray();
            Func<byte[], byte[]> with = signature => Der(0x30, signed, algorithm, Der(3, new byte[1], signature));
            Assert.True(_authority.HasIssued(with(Der(0x30, r, s)), Host, _now), "the test cannot rebuild a certificate");

            string order = _bits == 256
                ? "00ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551"
                : "00ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973";
            foreach (byte[] bad in new[] { "", "00", "01", "ff", order, order + "00" }.Select(Integer))
            {
                Refuses(with(Der(0x30, bad, s)), "a bad r");
                Refuses(with(Der(0x30, r, bad)), "a bad s");
                Refuses(with(Der(0x30, bad, bad)), "a bad r and s");
            }
            Refuses(with(Der(0x30, r)), "half a signature");
            Refuses(with(Der(0x30, r, s, s)), "a third number");
            Refuses(with(Der(0x30, Der(2, new byte[1], r.Skip(2).ToArray()), s)), "a padded number");
            Refuses(with(Der(0x30, r, s).Concat(new byte[1]).ToArray()), "a padded signature");
            Refuses(_genuine.Concat(new byte[1]).ToArray(), "a padded certificate");
        }

        /// <summary>The signature covers the middle, so a sample of the bytes there is enough.</summary>
        private void Damage()
        {
            int signedEnd = 8 + (_genuine[6] << 8 | _genuine[7]);
            for (int at = 0; at < _genuine.Length; at++)
            {
                Refuses(_genuine.Take(at).ToArray(), $"the first {at} bytes");
                if (at >= 8 && at % 32 != 0 && (at < signedEnd || at >= signedEnd + 20)) continue;
                var altered = (byte[])_genuine.Clone();
                altered[at] ^= 1;
                Refuses(altered, $"a change to byte {at}");
            }
        }

        private void LeafAsAuthority() => Assert.Throws<ArgumentException>(() => Trust(_root, _genuine));

        private void KeysOffTheCurve()
        {
            byte[] key = new X509Certificate2(_root).GetPublicKey();
            int start = Enumerable.Range(0, _root.Length).First(at => _root.Skip(at).Take(key.Length).SequenceEqual(key));
            byte[] zeros = (byte[])_root.Clone(), shifted = (byte[])_root.Clone();
            Array.Clear(zeros, start + 1, key.Length - 1);
            shifted[start + key.Length - 1] ^= 1;
            Assert.Throws<ArgumentException>(() => Trust(zeros));
            Assert.Throws<ArgumentException>(() => Trust(shifted));
            OpenSsl("ec -in ca.key -conv_form compressed -out compressed.key");
            OpenSsl("req -x509 -key compressed.key -subj /CN=same -outform der -out compressed.der");
            Assert.Throws<ArgumentException>(() => Trust(File.ReadAllBytes(Path.Combine(_folder, "compressed.der"))));
        }

        private void UnsupportedAuthorities()
        {
            byte[] edwards = Make("edwards", "", "ed25519"), constrained = Make("constrained", "-addext nameConstraints=permitted;DNS:other.example");
            Assert.Throws<ArgumentException>(() => Trust(edwards));
            Assert.Throws<ArgumentException>(() => Trust(constrained));
        }

        private void Refuses(byte[] certificate, string what) => Assert.True(!_authority.HasIssued(certificate, Host, _now), what + " passed");

        /// <summary>Unless it is told otherwise, OpenSSL makes a self-signed authority.</summary>
        private byte[] Make(string name, string more, string key = null)
        {
            key = key ?? $"ec -pkeyopt ec_paramgen_curve:P-{_bits}" + (more.Contains("-sha") ? "" : $" -sha{_bits}");
            OpenSsl($"req -x509 -newkey {key} -nodes -days 2 -subj /CN=same -keyout {name}.key -out {name}.pem {more}");
            return new X509Certificate2(Path.Combine(_folder, name + ".pem")).RawData;
        }

        private void OpenSsl(string arguments)
        {
            var start = new ProcessStartInfo("openssl", arguments) { WorkingDirectory = _folder, UseShellExecute = false, RedirectStandardError = true };
            using (Process openssl = Process.Start(start))
            {
                string errors = openssl.StandardError.ReadToEnd();
                openssl.WaitForExit();
                Assert.True(openssl.ExitCode == 0, errors);
            }
        }
    }
}
