# The C# SDK ignored a certificate's key usage

**Who found it.** A comparison with OpenSSL, on seeded mutations.

**How it showed.** The SDK accepted a certificate whose key may not sign handshakes, or whose extensions had wrong tags. The cluster's own authority must have signed it, and `edgeward certs` makes none.

**Cause.** Key usage counted as a known extension, and was never read.

**Fix.** Both are refused. The checks stay hand-written: Bouncy Castle would replace them, but our builds cannot get it.

**Tests.** `AuthorityTests.OpenSsl.cs` mutates certificates, signatures, and contents that it then signs. Nothing may pass that OpenSSL refuses.
It leaves out the subject's key, which the runtime's TLS reads, and key identifiers. It also compares verdicts on related signatures, for keys at the curve's special cases.

**Cost.** None.
