# A recorder fell behind with idle cores, and nothing told of its gaps

**Found by** a tester.

**How it showed.** At 7 MB a second into one partition, the trail lacked a quarter of the writes. `status --check` passed once it had caught up.

**Cause.** It took one batch from each node, waited 250 ms, wrote, and only then asked again. A batch had at most 1 MiB of a partition.

**Fix.** Four consumers read while one file is written, and the wait counts from the last file's start. A gap is noted before it is acknowledged, and the next backup must begin after it. Until then the catalog marks the group, so that the check fails even if the recorder dies. A mark in the nodes' memory would have gone with a restart.

**Test.** `after_a_gap_it_takes_a_backup_and_the_check_fails_until_then`.

**Cost.** Four polls wait at each node in place of one. The mark needs level 5, and two changes of the catalog.
