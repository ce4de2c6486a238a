# A drain on busy cores took minutes

**How it showed.** In the audit (`ends`, seed 242915942) a drain made steady progress, but had not finished in its minute (P100). When we repeated the run it took 50 s.
Three nodes led nearly all the partitions concerned, and each handed off about ten a second.

**Cause.** Replacing a draining member was routine work, which [gives way](../../docs/internals/flow-control.md#pressure-and-shares). A leader with a long delay had two such handoffs under way, and one that was short of CPU began two a second.
They also stood in one line with all other routine moves. This is older than the fixes for correctness.

**Fix.** A partition with a draining member has a priority of its own, between routine work and lost disks. At least 16 of its handoffs may be under way, and they are not spaced out. They still wait while repairs come first.

**Tests.** `a_drain_that_gives_way_still_ends_soon` and `a_drain_ends_within_a_minute_on_nodes_that_are_short_of_cpu`, in `giving_way.rs`. Without the fix, 91 and 280 of 400 partitions are left. The same drain of the same seed took 21 s.

**Cost.** Clients of a busy node may feel a drain more. We did not measure that. A silent member's replacement goes before a drain, so it too may have 16 under way meanwhile, and not 8.

## A miss that did not come again

In one run of `membership` (seed 362849146) the cluster was not whole a minute after `add-zone`, and its logs were not kept. We do not know the cause.
The scene was played 7 times on the code of that time and 9 times with this fix, on one to three cores, with the data in memory. The cluster was whole every time.
That run had its data on a shared disk, so we then gave the nodes uneven disks, and found [a bug that keeps a cluster from seeming whole](slow-to-one-follower.md). It may have been that.

**Review.** A second reader found nothing, by reading. Lost disks still come before drains, and a further reminder does not put off the one that is due.
