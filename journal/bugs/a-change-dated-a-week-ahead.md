# A change that a fast clock had dated hid all later ones from a rewind

**Found by** a tester.

**How it showed.** Nodes ran a week ahead for a few seconds. A rewind to a moment after that dropped every later write of a partition that had changed meanwhile, even from a newer backup.

**Cause.** The first record with a late time was the partition's limit, whatever followed it.

**Fix.** A record that the backup has sets no limit. One whose time has yet to come is early if an early one follows it, and is otherwise a doubt. So is any late record that an early one follows, if their times are over a second apart.

**Test.** `a_change_that_a_fast_clock_has_dated_hides_no_later_ones`.

**Cost.** Until the next backup, a rewind refuses for a partition whose last change before the moment has such a time.
