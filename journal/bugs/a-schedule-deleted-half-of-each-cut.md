# A schedule deleted half of each cut

**Found by** a model that tested backups from outside.

**How it showed.** `backup schedule local regional` ran while a zone was dark. Backups of `local` failed, and those of `regional` went on and were pruned.
After `--keep` intervals no whole cut was left, and `lost restore` lost an item whose parcel was in a deleted half.

**Cause.** Retention counted each keyspace's backups by themselves.

**Fix.** A cut counts, and is deleted, only as a whole ([`schedule`](../../crates/backup/src/schedule.rs)). A backup counts towards `--keep` only if all
that were taken with it are complete, and it stays while any of them does. That goes by the folder alone, so it holds across restarts.
Pruning nothing while any keyspace fails was rejected: one misspelt keyspace would fill the store.

**Test.** `a_cut_stays_whole_while_the_backups_of_one_of_its_keyspaces_fail`, in that file.

**Cost.** One more listing for each pruning. If a keyspace is taken off a schedule, its last cuts stay whole until its own backups are deleted by hand.
