# A write from a clock that was ahead applied again after a rewind

**Found by** a review, of the same bug in backups.

**How it showed.** Its partition had been deleted between the backup and the moment. After a whole rewind, its repeat applied.

**Cause.** Each image refuses its own IDs that are ahead, and a deleted partition has none.

**Fix.** The rewind tells the restore of the latest such ID, and the edition is published only after that time.

**Test.** `recovery::rewind_breaks::a_write_from_a_clock_that_is_ahead_applies_once_although_a_rewind_drops_its_partition`.

**Cost.** Such a rewind waits for as long as that clock was ahead.
