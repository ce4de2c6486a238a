# `lost restore` took a live match for one that had ended

**Found** by a tester, in the fix for partitions that came back although they had ended before the backup.

A zone restarted while cut off, with clocks ten minutes slow, and a match was born there. The zone was later lost.
`lost restore` left the match out and exited with 0, although the trail had all of it. So it did after a backup from a fast machine, while the cluster had no agreed time.

**Cause.** A partition that the backup lacked counted as ended if its birth was dated before the backup. Either date can be a guess.

**Fix.** It counts as ended only if every file that has a record of it is from before the backup, and nothing shows that the backup's machine was fast. Otherwise it is restored, and named.
If the backup's date is its machine's, whatever is left out is named too.

**Tests.** Those of `unsaved`, and the tester's two scripts on real nodes.

**Cost.** A partition that ended just as the backup began, and whose end the recorder never got, is restored with a warning.
