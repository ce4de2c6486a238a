# Partitions of one member were sent to a disk that could not serve them

**Found by** a model that tested restarts on real nodes.

**How it showed.** A disk went back and [healed for all but such partitions](a-keyspace-that-stopped-all-healing.md). Sound ones then moved there, after their clients or from a node that was stopping, and refused for good. So did new ones.

**Cause.** Only that node knew that it casts no vote alone. Placement did not.

**Fix.** A node already tells its peers in which groups it abstains. While its disk is old for such partitions, it adds the group of itself alone, and placement passes it over for them. No format changes.

**Test.** `a_healed_disk_is_given_no_partition_that_it_would_hold_alone` in the simulator's `standing`.

**Cost.** A move to a site that has no other node is refused, retryably.

## What is left

A partition can still be sent there before the node has found its disk old and said so. That is from reading.

A model that tested the fix from outside found that 6 to 8 of 15 partitions from other zones still moved there, and refused. By reading, a leader has no report of a peer that it does not monitor. That is open. The case `stranded-from-afar` shows it in some runs.

With and without this fix, draining B in the cluster of nine of the simulator's `standing` gave `NotDurable` for a partition with f_z = 1. The simulator's `drain` skips the front end's checks. Real nodes refuse that drain, since the zone would keep two active hosts, so we traced it no further.
