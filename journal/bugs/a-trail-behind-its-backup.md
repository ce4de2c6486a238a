# A trail that was behind its backup undid an expiry

**Found by** a tester. `bf22d2d2` has it too.

**How it showed.** The recorder stopped, a player was given an expiry, there was a backup, and her zone was lost. `lost restore` exited with 0, and she had no expiry.

**Cause.** An expiry makes no version, so the rolled image had the trail's older one at the backup's own version. It also had the backup's request times, so the two tied, and the longer life won.

**Fix.** At the backup's version, the trail's expiry does not count if it came with that version, or if the clocks and the requests both say that the backup is later. A pin has no request's ID, and counts as the record before it. A backup's date alone is not trusted, since an earlier release took it from its machine.

**Test.** `a_trail_that_is_behind_the_backup_does_not_undo_its_expiry`.

**Cost.** None.

**What is left.** If the earlier request's ID is from a fast clock, the requests do not show the order, and the longer life still wins. A backup would have to store its version's step, which only a feed counts.
