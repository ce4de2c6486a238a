# A deleted partition took six minutes to retire

**How it showed.** In [one check](the-check-of-98a802c3.md#a-deleted-partition-that-did-not-retire), a deleted partition that nobody had watched still had its replicas after five minutes. The next check showed it again. It broke P73.

**Cause.** It was not stuck, and the load on the host had no part in it. The floor in the audit's own complaint holds the partition's descriptor, whose `keep_changes_until_ms` was 371 s after the time in its name.
A partition does not retire while it keeps changes. Both runs had restarted the whole cluster under two minutes before the creation. The nodes must then assume that the time has jumped, and has expired some [watch marker](absent-watches.md).
So for 370 s every new partition kept its changes, and did so for 370 s from its own creation: until up to 740 s after the restart.

**Fix.** Such a partition keeps them until 370 s after the jump, by when any marker from before would have ended anyway. A marker that was written since is found as usual.
310 s would not do, since a node relies on its marker for a minute after writing it, and a watcher that last asks then may be away for five more.

**Tests.** In `absent_watches` in the simulator: `a_partition_that_is_created_after_a_power_cut_waits_only_for_watchers_from_before`, which fails without the fix,
and `a_watcher_that_leaves_after_a_jump_of_the_time_may_be_away_for_almost_five_minutes`.
A review added `a_watcher_that_is_away_across_a_jump_of_the_time_is_told_of_a_deletion` and `a_marker_counts_although_the_time_has_jumped_before_it`, which found nothing.

**Cost.** None.

**Wrong guesses.** We had suspected the leader's timer, which is not set again while the leader may not propose or its head is being read. But the first of these ends only when a slot is applied, and the second when pages have been read, and both look at the time again.
Keys, results and matches expire by the same timer. The other suspect was a member that is never told of the floor, but the leader repeats that for as long as the member is up.
720 seeds that each created, moved and deleted 60 `regional` partitions amid pauses, starvation, stalled disks, losses and kills left none unretired 70 s later.

## What is left

A partition can still take up to 370 s from its creation to retire: if it is created just after such a restart, or if it finds its marker. It cannot tell whether a watcher will come back for its first changes, which are promised for five minutes.
`a_partition_that_shares_a_marker_retires_once_its_changes_are_no_longer_kept` shows that the wait ends.
But each further jump or restart [begins it again](the-check-of-b41a581b.md#deleted-partitions-that-waited-out-each-restart), as the last check found. A second expected failure shows that.

P73 sets no time for a chosen name, and matches keep no changes from their birth. But [the data model](../docs/data-model.md#deleted-partitions) says that a partition retires once nobody watches it, and counts as watched for 5 to 6 minutes after a watcher last asked.
A creation that finds a marker in its last second keeps changes until twelve minutes after that, and the watcher may have wanted another name. The audit's `leftovers` allows five minutes, and so can still fail. Test: `absent_watches::known_issues`.

We did not attempt a fix. A creation could read when its marker ends, and keep changes only until then, at the price of a third round trip to the directory. That would not help while another name that shares the marker is being watched.
Only a marker for each name would, and [a read-only token could then fill the directory](absent-watches.md).
