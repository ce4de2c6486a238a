# A write applied twice across a whole restore

**Found by** a tester.

**How it showed.** A grant from a clock 30 s ahead was repeated after its partition had been deleted, backed up and restored.

**Cause.** An edition refuses the IDs from before its publication. Later ones come with each image, and a deleted partition has none.

**Fix.** The manifest has the latest ID of the partitions that it lacks because they had ended, and the restore waits for that time before it seals. Asking the old edition would not have covered a new cluster. A deleted image would have retired at once.

**Test.** `a_write_from_a_clock_that_is_ahead_applies_once_although_its_partition_is_in_no_backup`.

**Cost.** Up to a minute's wait while clients go on. It needs backup format 7.
