# A rebuilt directory forgot the names in another location's backup

**Who found it.** A review. Its test then showed it on real nodes.

**How it showed.** One of two zones was lost. `lost restore --empty-if-missing` was given one keyspace's backup, and rebuilt the directory for all. The partitions that only another keyspace's backup knew of started again empty.

**Cause.** It refused only for a backup that lay beside those it was given.

**Fix.** Every backup has the catalog keep changes for it, and that entry stays until the edition is dropped. So the cluster knows which keyspaces have had one, also from before this release.
The command refuses without theirs, unless it is given `--accept-loss`. To refuse for every keyspace would have stopped the recovery for those that are empty, or are never backed up.

A tester then found that an edition which a whole restore had filled passed for one with no backup, and lost 13 names of 16. Such an edition now counts as backed up.

**Tests.** `lost_directory::no_directory_is_rebuilt_without_a_backup_that_is_in_another_location`, and the one after it.

**Cost.** An operator whose backup is gone needs one more flag.
