# A schedule deleted another's backups

**Found by** a tester.

**How it showed.** A schedule with `--keep 2` deleted all the backups of one with `--keep 30` in the same location.

**Cause.** A schedule knew its backups only by their keyspace and cluster.

**Fix.** `--every` and `--keep` are in each folder's name. A label would have been unsafe by default, and the interval alone would still let a small `--keep` cut a large one short.

**Test.** `schedules_with_other_terms_neither_count_nor_delete_each_others_backups`.

**Cost.** Backups from before a change of either flag, or from an earlier release, must be deleted by hand.
