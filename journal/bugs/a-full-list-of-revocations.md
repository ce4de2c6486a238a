# A stolen token could prevent its own revocation

**Who found it.** A model that tested the guards from outside, by reading.

**How it showed.** An admin token could revoke 10,000 invented IDs that never expire. Every later revocation was then refused, for good.
It had two more ways. Revocations skipped [the respite](a-revocation-held-off.md), so a loop of them near the root outran one from afar. And nothing kept other changes from filling the catalog's 1 MiB.

**Cause.** All revocations were alike, whoever made them.

**Fix.** A thief cannot sign, and the owner can. So a revocation records its revoker, and each token's first 16 are urgent, as is a key's retirement.
Only urgent changes skip the respite, or use 1,000 further places and the catalog's last 64 KiB.

We weighed dropping revocations once all older keys are retired. Nodes may have different keys in their files, so that could revive a token.

**Tests.** `revocations::tests` in the server.

**Cost.** Four bytes for each revocation, which older releases ignore. One token revokes only 16 a second.

**What is left.** Invented IDs stay. Once the further places are used too, tokens can be ended only by retiring their key. Any exact list is finite.
