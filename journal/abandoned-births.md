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

**What stays.** `status` does not count an abandoned birth until the walk has reached it. That takes a second or two, plus 20 ms or more for each page and each live match that is asked for before it.
A birth that loses its quorum sooner than that is lost like any partition beyond its tolerance, and its retry is refused retryably.
That is an open bug, since an operator who waits for `status --check` between two disks has kept within the tolerance. `births::known_issues` shows it, and is expected to fail.
The fix to try is to count a registry as at risk from the loss until its first walk has ended. It has not been attempted.

## While repairs come first

**How it showed.** `chaos` on one core passed, but left about five births with no quorum. All that we looked at had their first floor, and had applied nothing. The run's targets do not count those.

**Cause.** Nodes that [put repairs first](../docs/flow-control.md#repairs-first) refused the registry's question like any client's, although it is a repair.

**Fix.** They let in a question where an issued name is, unless a player asks. **Test:** `births::an_abandoned_birth_is_repaired_while_repairs_come_first`.

**What stays.** That is not the only cause: `chaos` on one core still leaves such births. The walk asks for one name at a time, which on such nodes takes seconds, and it also asks for the live matches,
whose repairs are published late. We think that it comes too late, and have not confirmed that.
