using System;
using System.Diagnostics;
using System.IO;
using System.Security.Cryptography.X509Certificates;
using Edgeward.Net;

namespace Edgeward.Tests
{
    /// <summary>Checks the verification of certificates against ones that OpenSSL has made.</summary>
    internal static class AuthorityTests
    {
        public static void Run(Suite suite)
        {
            foreach (int bits in new[] { 256, 384 })
            {
                suite.Test($"authority: only its own certificates pass, for their hosts and times, on P-{bits}", () =>
                {
                    DirectoryInfo folder = Directory.CreateDirectory(Path.Combine(Path.GetTempPath(), Path.GetRandomFileName()));
                    try
                    {
                        Check(folder.FullName, bits);
                    }
                    finally
                    {
                        folder.Delete(true);
                    }
                });
            }

            suite.Test("authority: a signature of zeros is refused", () =>
                Assert.True(!EllipticCurve.P256.Verify(new byte[65], new byte[1], new byte[1], new byte[1])));

            suite.Test("authority: text that is no certificate is refused", () =>
            {
                Assert.Throws<ArgumentException>(() => new ClusterAuthority("ca.pem"));
                Assert.Throws<ArgumentException>(() => new ClusterAuthority("-----BEGIN CERTIFICATE-----\nMAMCAQE=\n-----END CERTIFICATE-----"));
            });
        }

        private static void Check(string folder, int bits)
        {
            const string Names = "-addext subjectAltName=DNS:n0.example,IP:10.0.0.1";
            Func<string, string, X509Certificate2> make = (name, more) =>
            {
                string arguments = $"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-{bits} -sha{bits} -nodes -days 2 -subj /CN=same"
                    + $" -keyout {name}.key -out {name}.pem {more}";
                var start = new ProcessStartInfo("openssl", arguments) { WorkingDirectory = folder, UseShellExecute = false, RedirectStandardError = true };
                using (Process openssl = Process.Start(start))
                {
                    string errors = openssl.StandardError.ReadToEnd();
                    openssl.WaitForExit();
                    Assert.True(openssl.ExitCode == 0, errors);
                }
                return new X509Certificate2(Path.Combine(folder, name + ".pem"));
            };
            make("ca", "");
            X509Certificate2 selfSigned = make("impostor", Names);
            X509Certificate2 forged = make("forged", $"-CA impostor.pem -CAkey impostor.key {Names}");
            X509Certificate2 genuine = make("genuine", $"-CA ca.pem -CAkey ca.key {Names}");
            X509Certificate2 byNode = make("by-node", $"-CA genuine.pem -CAkey genuine.key {Names}");
            byte[] altered = genuine.RawData;
            const int InSerialNumber = 20;
            altered[InSerialNumber] ^= 1;

            var authority = new ClusterAuthority(File.ReadAllText(Path.Combine(folder, "ca.pem")));
            DateTime now = DateTime.UtcNow.AddHours(1);
            Assert.True(authority.HasIssued(genuine, "N0.example", now) && authority.HasIssued(genuine, "10.0.0.1", now), "a good one was refused");
            foreach (string host in new[] { "n1.example", "10.0.0.2", "same" }) Assert.True(!authority.HasIssued(genuine, host, now), host);
            foreach (int days in new[] { -1, 3 }) Assert.True(!authority.HasIssued(genuine, "10.0.0.1", now.AddDays(days)), "it was not in date");
            foreach (X509Certificate2 bad in new[] { selfSigned, forged, byNode, new X509Certificate2(altered), null })
            {
                Assert.True(!authority.HasIssued(bad, "10.0.0.1", now), "a forgery passed");
            }
        }
    }
}
