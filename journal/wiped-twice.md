# A node that was wiped twice made its mates survey

**How it showed.** The tests of processes in `joining::wiping` failed about one time in three. They wipe a node twice within a second, while a node of another zone has never started. The zone's partitions then refused for good.

**Cause.** The second disk was named in the group, and was lost before its mates had its report. So they [surveyed](former-groups.md), which waits for every node. But they had been running all along, and had forgotten nothing.

**Fix.** A member of a `local` partition needs no survey once it has caught up, at a time when it was in every configuration that it knew of. The replica notes that when a mate joins that has yet to report.

**Test.** `former_groups::a_node_that_is_wiped_twice_makes_its_mates_wait_for_no_other_zone` in the simulator, and those tests of processes.

**Cost.** Such a replica takes 32 bytes more until its node restarts.

**What we did not take.** Going by the order of a node's disks, which rests on clocks if a disk is short-lived. And noting it in any replica that has caught up:
one that the partition has left can catch up in a configuration that has ended, and then hear of a later one in which it has forgotten its votes.
