# A node that had missed a change of the catalog refused for good, or listed nothing

**Who found it.** Two testers, and a review.

**How it showed.** After `finalize`, a thawed node refused timers for good. So it did a trade of over 256 KiB and a restore in place, and it dropped the saved trades of a `lost restore`. A zone that had missed the end of a drop listed none of the new keyspace's 20 partitions.

**Cause.** Only three reasons and one text were confirmed with the root, so each new refusal was wrong by default. A closed edition was listed by its public name with no question.

**Fix.** Every final refusal is confirmed, unless its reason is known to go by the call or the token alone. The root is also asked about a trade's size below level 4, a restore that the level would change, and a public name whose edition is closed.

**Test.** Both tests of `stale_catalog.rs`.

**Cost.** A read of the root for each. A cut-off zone answers these with the fate `retry`.
