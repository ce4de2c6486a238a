# A name that was in no backup used its versions again

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a model that tested restores from outside.

**How it showed.** After a restore into a new cluster, or the loss of half a directory, a partition that was born after the backup began at version 0. A stale `If-Match` could succeed.

**Cause.** Only an entry or a tombstone carried versions on, and such a name has neither.

**Fix.** From level 3 on, the catalog has a first version for each keyspace. Both recoveries raise it to the time in microseconds before they open a partition. A node that has yet to hear of that change still begins a name at 0, as does a new cluster before its restore.

**Test.** `repeats::a_restore_into_a_new_cluster_uses_no_version_again` and `lost_directory::a_lost_partition_that_nothing_is_left_of_uses_no_version_again`.

**Cost.** Watchers of absent names get `ChangesGone` once.
