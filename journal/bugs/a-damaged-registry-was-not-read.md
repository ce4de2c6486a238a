# A match came back although a damaged copy of its registry showed its end

**Found by** a model that reviewed [recoveries of registries](a-registry-that-follows-its-match.md), which listed it as open.

**How it showed.** The registry's last replica had one bad page, far from the match's entry. `lost restore` brought the finished match back.

**Cause.** Only a sound copy was read.

**Fix.** A damaged copy is read too. A missing entry counts as an end only outside its gaps, and only if that copy is known to have had it.

**Test.** `recovery::lost_matches::a_match_stays_finished_if_that_replica_is_damaged_elsewhere`, which also checks that the live matches in the gap are restored.

**Cost.** The command now knows how a partition's ID is made.
