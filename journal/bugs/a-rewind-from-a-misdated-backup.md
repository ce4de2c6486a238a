# A rewind began from a backup that a slow clock had dated

**Found by** a tester.

**How it showed.** It said that it undid two changes, and kept both.

**Cause.** Everything up to a backup's version was trusted to be from before the backup's date.

**Fix.** New backups have the cluster's time. One that has some machine's is passed over if the trail dates any of its versions after the moment. A rewind no longer reads the operator's clock either, by which it had dropped the doubts about matches that seemed to be over.

**Test.** `a_backup_that_has_a_late_change_is_found_out`.

**Cost.** The trail is read once more for each backup that is passed over.
