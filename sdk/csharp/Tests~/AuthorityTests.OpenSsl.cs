using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Numerics;
using System.Security.Cryptography.X509Certificates;
using System.Text;

namespace Edgeward.Tests
{
    /// <summary>Compares the SDK's verdicts with OpenSSL's. Keys, contents and mutations come from a seed.</summary>
    internal sealed partial class AuthorityTests
    {
        /// <summary>Set <c>AUTHORITY_ROUNDS</c> for a longer search.</summary>
        private static readonly int Rounds = int.Parse(Environment.GetEnvironmentVariable("AUTHORITY_ROUNDS") ?? "1");

        private BigInteger Order => BigInteger.Parse(
            _bits == 256
                ? "0ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551"
                : "0ffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973",
            NumberStyles.HexNumber);

        private static byte[] Mutate(byte[] original, Random random)
        {
            var bytes = original.ToList();
            int at = random.Next(bytes.Count);
            switch (random.Next(8))
            {
                case 0: bytes.RemoveAt(at); break;
                case 1: bytes.Insert(at, (byte)random.Next(256)); break;
                case 2: bytes[at] = new byte[] { 0, 0x7f, 0x80, 0x81, 0xff }[random.Next(5)]; break;
                case 3: bytes[at]++; break;
                case 4: bytes[at]--; break;
                default: bytes[at] ^= (byte)(1 << random.Next(8)); break;
            }
            return bytes.ToArray();
        }

        private static byte[] Pair(BigInteger r, BigInteger s) =>
            Der(0x30, Der(2, r.ToByteArray().Reverse().ToArray()), Der(2, s.ToByteArray().Reverse().ToArray()));

        private void Mutations()
        {
            var random = new Random(_bits);
            byte[] contents = Found(Scalar(random)), signature = Sign(contents), genuine = Assemble(contents, signature);
            OpenSsl("pkey -in ca.key -pubout -outform der -out public");
            string subjectKey = BitConverter.ToString(File.ReadAllBytes(Path.Combine(_folder, "public")));
            var all = new List<byte[]> { genuine };
            for (int count = 0; count < 50 * Rounds; count++)
            {
                all.Add(Mutate(genuine, random));
                all.Add(Assemble(contents, Mutate(signature, random)));
                byte[] other = Mutate(contents, random);
                // The runtime's TLS reads the subject's key, and the SDK does not.
                if (BitConverter.ToString(other).Contains(subjectKey)) all.Add(Assemble(other, Sign(other)));
            }
            bool[] ours = SdkAccepts(all), theirs = OpenSslAccepts(all);
            Assert.True(ours[0] && theirs[0], "the genuine one was refused");
            var wrong = all.Where((_, at) => ours[at] && !theirs[at]).Select(Convert.ToBase64String).ToList();
            Assert.True(wrong.Count == 0, $"only the SDK accepts these, from {Convert.ToBase64String(genuine)}:\n{string.Join("\n", wrong)}");
        }

        /// <summary>The first keys are the generator, its double and its inverse, at which sums of points have their special cases.</summary>
        private void ManyKeys()
        {
            var random = new Random(_bits);
            foreach (BigInteger secret in new[] { 1, 2, Order - 1 }.Concat(Enumerable.Range(0, 3 * Rounds).Select(_ => Scalar(random))))
            {
                byte[] contents = Found(secret), signature = Sign(contents);
                var r = new BigInteger(signature.Skip(4).Take(signature[3]).Reverse().ToArray());
                var s = new BigInteger(signature.Skip(6 + signature[3]).Reverse().ToArray());
                byte[][] pairs = { Pair(r, s), Pair(r, Order - s), Pair(Order - r, s), Pair(r + Order, s), Pair(r, s + Order), Pair(r, -s), Pair(s, r) };
                List<byte[]> all = pairs.Select(pair => Assemble(contents, pair)).ToList();
                bool[] ours = SdkAccepts(all);
                Assert.True(ours[0] && ours.SequenceEqual(OpenSslAccepts(all)), $"the verdicts differ for the key {secret}, r = {r} and s = {s}");
            }
        }

        private BigInteger Scalar(Random random)
        {
            var bytes = new byte[_bits / 4];
            random.NextBytes(bytes);
            return BigInteger.Abs(new BigInteger(bytes)) % (Order - 1) + 1;
        }

        /// <summary>Makes the authority that has this private key, and returns the contents of a certificate for it to sign.</summary>
        private byte[] Found(BigInteger secret)
        {
            byte[] curve = _bits == 256 ? new byte[] { 0x2a, 0x86, 0x48, 0xce, 0x3d, 3, 1, 7 } : new byte[] { 0x2b, 0x81, 4, 0, 0x22 };
            byte[] digits = secret.ToByteArray().Concat(new byte[_bits / 8]).Take(_bits / 8).Reverse().ToArray();
            File.WriteAllBytes(Path.Combine(_folder, "ca.key"), Der(0x30, Integer("01"), Der(4, digits), Der(0xa0, Der(6, curve))));
            // Key identifiers only help to find an issuer, so the SDK ignores them.
            string request = $"req -x509 -key ca.key -sha{_bits} -days 2 -set_serial 7 -config /dev/null -addext subjectKeyIdentifier=none -addext authorityKeyIdentifier=none";
            OpenSsl($"{request} -subj /CN=same -out ca.pem -addext basicConstraints=critical,CA:true");
            OpenSsl($"{request} -subj /CN=node -out node.pem {ByAuthority}{Leaf} -addext extendedKeyUsage=serverAuth -addext keyUsage=critical,digitalSignature");
            byte[] whole = new X509Certificate2(Path.Combine(_folder, "node.pem")).RawData;
            byte[] contents = whole.Skip(4).Take(4 + (whole[6] << 8 | whole[7])).ToArray();
            byte[] dates = Der(0x30, Der(0x17, Encoding.ASCII.GetBytes("200101000000Z")), Der(0x17, Encoding.ASCII.GetBytes("490101000000Z")));
            dates.CopyTo(contents, Enumerable.Range(0, contents.Length).First(at => contents.Skip(at).Take(4).SequenceEqual(dates.Take(4))));
            return contents;
        }

        private byte[] Sign(byte[] contents)
        {
            File.WriteAllBytes(Path.Combine(_folder, "contents"), contents);
            OpenSsl($"dgst -sha{_bits} -sign ca.key -out signature contents");
            return File.ReadAllBytes(Path.Combine(_folder, "signature"));
        }

        private byte[] Assemble(byte[] contents, byte[] signature)
        {
            byte[] algorithm = { 0x2a, 0x86, 0x48, 0xce, 0x3d, 4, 3, (byte)(_bits == 256 ? 2 : 3) };
            return Der(0x30, contents, Der(0x30, Der(6, algorithm)), Der(3, new byte[1], signature));
        }

        private bool[] SdkAccepts(List<byte[]> certificates)
        {
            var authority = Trust(new X509Certificate2(Path.Combine(_folder, "ca.pem")).RawData);
            return certificates.Select(it => authority.HasIssued(it, Host, DateTime.UtcNow)).ToArray();
        }

        private bool[] OpenSslAccepts(List<byte[]> certificates)
        {
            string[] names = certificates.Select((_, at) => at + ".der").ToArray();
            for (int at = 0; at < names.Length; at++) File.WriteAllBytes(Path.Combine(_folder, names[at]), certificates[at]);
            var start = new ProcessStartInfo("openssl", $"verify -trusted ca.pem -purpose sslserver -verify_ip {Host} {string.Join(" ", names)}")
            {
                WorkingDirectory = _folder, UseShellExecute = false, RedirectStandardOutput = true, RedirectStandardError = true,
            };
            using (Process openssl = Process.Start(start))
            {
                openssl.BeginErrorReadLine();
                var lines = new HashSet<string>(openssl.StandardOutput.ReadToEnd().Split('\n'));
                openssl.WaitForExit();
                return names.Select(name => lines.Contains(name + ": OK")).ToArray();
            }
        }
    }
}
