# A restore used versions again

**Found by** two models that tested from outside: one the clients, and one the bugs of other systems.

**How it showed.** A backup of version 5 went into a new cluster as version 6. A watcher that had reached 55 in the old one missed 49 writes with no error, and a stale `If-Match` succeeded.

**Cause.** Only `lost restore` allowed for versions that no disk knows of. And a watch after a version that the partition had not reached just waited for it.

**Fix.** Every restore begins at the time in microseconds or above, as a write-off does. A watch that is ahead of its partition gets `changes_gone`.
A deposed leader may itself be behind, so it first confirms such a watch like a read. Neither changes what a log entry does, so both hold at every level.

**What is left.** A name that no backup has begins at version 0 in a new cluster. A client that comes back only after it has passed the old version cannot be told.

**Test.** `recovery::repeats::a_restore_into_a_new_cluster_uses_no_version_again`.

**Cost.** Restored versions take eight bytes each. A watch of a partition that is not in memory waits for one round of its group.
