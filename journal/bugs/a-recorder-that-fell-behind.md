# A recorder fell behind with idle cores, and nothing told of its gaps

**Found by** a tester.

**How it showed.** At 7 MB a second into one partition, the trail lacked a quarter of the writes. `status --check` passed once it had caught up.

**Cause.** It took one batch from each node, waited 250 ms, wrote, and only then asked again. A batch had at most 1 MiB of a partition.

**Fix.** Four consumers read while one file is written, and the wait counts from the last file's start. A gap is noted before it is acknowledged, and the next backup must begin after it. Until then the catalog marks the group, so that the check fails even if the recorder dies. A mark in the nodes' memory would have gone with a restart. While gaps keep coming, the rest between backups doubles up to an hour, since each is kept.

A partition's next batch comes only once the last is durable, so a recorder's group gets batches of 14 MiB. Its lease grows with the time of a write.
Into a store that takes 200 ms, on four crowded cores and without optimization, that took one hot partition from 7 to 22 MB a second, and 50 on one node from 28 to 46.

**Open.** The same nodes committed about 50 MB a second to one partition. To follow that, a consumer must read on before it acknowledges. That needs a new poll, and a receipt that says where it begins, or a node that has forgotten its loans would take a later receipt for an earlier one. It was not built.

**Test.** `after_a_gap_it_takes_a_backup_and_the_check_fails_until_then` and `a_recorder_that_is_behind_gets_larger_batches_than_other_consumers`.

**Cost.** Four polls wait at each node in place of one, and a recorder that catches up can hold about 1 GiB. The mark needs level 5, and two changes of the catalog.
