# An abandoned birth lost its disks one by one

**How it showed.** In seed 70004001 a `regional` birth was listed in its registry, and reached none of its members. Two of its disks were replaced, and the cluster settled. In a second round
three more went, just as a retry took the birth up. Two groups had no majority, so it never had a leader, and a member that restarted stayed in debt for good.

**Whose fault.** The system's. Each round was within the tolerance, and began when every node said that all was well. An operator who replaces one disk a month would get there too, and
`status --check` would then fail over a name that nobody had been told. The simulator is unchanged.

**Cause.** Only leaders replace disks, and an abandoned birth has none. A chosen name's creation can be cancelled whatever became of its disks. A birth cannot, since it needs
no confirmation: once two groups are gone, nothing tells it from a match that moved away and was written to.

**Fix.** The birth is finished while it still has a quorum. When a disk is replaced, removed, drained or silent for 20 s, each registry's leader reads its entries. It asks where each name is whose first floor has such a member.
That finishes the birth as any client's request would, so the protocol is unchanged. The match replaces the disk, and later expires like any other.

**Tests.** The four `births::an_abandoned_*` stories in the simulator.

**Cost.** After such a change, or a change of its leader in a cluster that has had one, a registry is read four times within about a minute. A node has one such request under way, and sends at most 50 a second.
A page has 256 entries. Live matches that have yet to publish their repair are asked for too.

## Before the cluster counts as whole

**How it showed.** `status` did not count an abandoned birth until the walk had reached it. So an operator who waited for `status --check` between two disks could still cost it its quorum.

**Fix.** A registry counts as short of replicas from a loss until a walk has ended in which no request had to be repeated. The first walk does not count, since a birth may be listed late.
Until then the pause after a walk is at most 10 s.

**Tests.** `births::an_abandoned_birth_is_repaired_before_the_cluster_counts_as_whole` and `a_registry_that_could_not_be_read_is_soon_whole_again`. Both fail without the fix.
The first was expected to fail, and had to change. It said that each disk goes once no node reports a partition at risk, but only waited for the simulator's `settle`, which reads no report,
and passes over a node that is still down from an earlier fault. It now also waits for what `status --check` asks of each node. It passed with 100 seeds too.

**Cost.** `status --check` passes no sooner than 3 s after a loss, plus 20 ms or more for each page and each live match that is asked for. In a cluster that has ever replaced or drained a disk,
the same holds after a registry changes its leader. Like every count in `status`, this one follows a change of leader only with the node's next sweep.

**Review.** A second reader found the changed test as strict. The added wait asks of each node what `status --check` does, the seeds and the assertion are the same, and it fails if registries are left out of the count. Reading the fix found nothing.

## While repairs come first

**How it showed.** `chaos` on one core passed, but left about five births with no quorum. All that we looked at had their first floor, and had applied nothing. The run's targets do not count those.

**Cause.** Nodes that [put repairs first](../../docs/internals/flow-control.md#rationing) refused the registry's question like any client's, although it is a repair.

**Fix.** They let in a question where an issued name is, unless a player asks. **Test:** `births::an_abandoned_birth_is_repaired_while_repairs_come_first`.

**What stays.** That is not the only cause: `chaos` on one core still leaves such births. The walk asks for one name at a time, which on such nodes takes seconds, and it also asks for the live matches,
whose repairs are published late. [Logs later confirmed that](floods-during-repairs.md), and it now asks for many at once.
