# A group of five stopped voting when a new disk reported

**How it showed.** Seed 1000146 stalled in a run that saved more often than usual. With f_d = 2, one node was down and a second got an empty disk. The other three elected a leader, which took the new disk in.
A moment later they all abstained, until the first node was back. That is within the tolerance.

**Cause.** In a group of over three, `Neighbours::had_heard_mates` wanted reports from all the mates that were alive at one moment. The new disk had reported only since the other node went down, so there was no such moment.
The other way is a majority that has proven itself in the new group, and each of the three waited for the others to do that. They could vote until the new disk reported: its report took that right away.

The same happened if the survivors had never heard the disk that was replaced, and if the new member was a node that had joined since.

**Why safety did not need it.** Had the report been lost, they would have voted, and all that it can do is add promises, intents and debts. The moment guards against a reporter that restarts and then votes with no news of this run.
Votes now count together only if their runs overlapped, which does that alone. So [the argument](../../docs/internals/protocol.md#why-it-is-safe) asks only that a holder of each write has reported, and the era sees to that.

**Fix.** A disk that first reported after the moment is judged as it was before its report: it is left out of an era in which its node reported from another disk. That holds in every group, its own or another.
In a group of over three, such a mate also counts if it is sound. And a run that has said that it is sound everywhere stays so, if a later report finds it behind. Reports that are not sound still need their moment and their era.

**Tests.** `fives` in the simulator has the story that was expected to fail, and the one in which the old disk was never heard. `a_sound_mate_counts_although_it_reported_after_another_had_died` in `paxos` has the node that joined. All three fail without the fix.

**Cost.** None in messages or formats. For sound mates in a group of five, the overlap of votes is now the only guard against that restart, where there were two.

## After restarts

We then played 300 random sequences of restarts, power cuts, dead nodes and empty disks, all within the tolerance, and put a value after each step. Nine stalled, all with groups of five, and in each some members had restarted *while* a mate was dead.
Such a member never hears the dead one. It votes only because three others have caught up in that very group, and says nothing of another.

| what stalled | fix | test in `fives` |
|---|---|---|
| One has restarted, and a third node gets an empty disk. As soon as the new group is declared, the first abstains. It needs the new disk's word, and that is in debt until there is a leader. | A run that made its disk counts as caught up, as it already counted as sound across zones. It has no earlier votes to forget. The walks with new disks now have groups of five. | `a_new_disk_that_is_in_debt_vouches…` |
| Two have restarted. Only two of the new group could ever vote. | The group keeps the lost disk, and serves on three members, until the dead node returns or is replaced. | `a_group_keeps_a_lost_disk…` |
| A third restarts, and all its partitions span zones. It needs the other zones' reports, but asked for them only once it served. | A node that can vote nowhere asks those that its groups of five are missing. | `all_that_restart_in_turn…` |

Each test fails without the fixes. Afterwards 300 such sequences with groups of five had no stall.

**Cost.** In the second case the lost disk's repair waits for the dead node, so the partition has no member to spare meanwhile.

## An attempt that was undone

We let a member that votes in all the live configurations of a single group of five also vote in those that it learns of afterwards, with no further reports. Had the partition changed its group before the member's run,
its reporters would have shown that, so it can have forgotten no write there. The lost disk was then replaced at once. Two models passed, and 1,000 random variants in the simulator showed nothing wrong.

**It could lose a confirmed write, with one old disk.** Reports do two things. They tell a member what it has forgotten, and they make sure that any quorum with a vote of its earlier run has another voter that brings the news
of its restart. The argument covered only the first. A member can have promised in a group that has never led, and three reporters of the old group need not meet every quorum of the new one:

1. n4 campaigns for a group in which n6 replaces n5. Only n2 promises.
2. n2 goes back, and hears n1, n3 and n5.
3. The leader n1 moves the partition to that same group, and commits a write there with n2 and n3.
4. n4 learns the new floor, and so needs no quorum of the old group. It is elected by itself, n6 and n2's old promise, and none of those has the write. News of a run travels only with votes and reports, so neither n4 nor n6 has had it.

Neither model had a promise that was still open when its voter went back. A review found this before any release, and the change was taken out whole.
The story [`old_promise_in_a_new_group`](../../crates/paxos/tests/stories/old_promise_in_a_new_group) loses the write with that rule, and stays as a test.
Sending the news with floors and intents too might close this case. But the argument would have to show that it outlasts restarts of those that carry it, and we have no such proof.

## What is left

The lost disk is not replaced until the dead node returns or is replaced. Nothing wrong is answered. The test is in `fives::known_issues`.

The two cannot simply vote. For all that they know the group is an old one, they have both gone back, and the silent node alone holds a write. They could if they knew that the new disk was made after they started.
We looked for a proof of that in what they have heard, and found none. The old disk has reported to their runs, and the new one says that its run made it. But two processes may run as one node, and the new disk may then be the older.
Only a clock could tell, and no vote rests on one.

**Review.** A further reader found nothing in the fixes for restarts, by reading. A disk that its present run made has forgotten no vote, so a majority that includes it still meets every quorum in a member that remembers.

## An order with no clock

A later reader proposed that the new disk name the runs that it had heard before it first spoke. No group with that disk can be older than those runs. We did not build it.
A node speaks in its first turn, so every new disk would first have to keep silent until its live mates had been heard, which delays each repair. And an earlier run of the restarted node may be only frozen, and could vote in the new group. No model has both such runs and two configurations.

## The order of a report and a loss: a failed attempt

[We built](five-with-a-new-disk.patch) the rule that the reading above had only doubted. A member votes in a group that differs from one that it has heard only by a disk which reported to this run, and was lost afterwards. The leader then replaces that disk at once.
The expected failure passes with it. **But it loses a confirmed write, with one old disk:**

1. A node runs on a new disk, while its process on the old one is frozen or cut off. The group takes the new disk in, and n1, n2 and that disk commit a write. n3 and n4 hear nothing of it.
2. n2 goes back. It hears n3, n4 and the old process, and only then of the new disk.
3. n2, n3 and n4 elect a leader in the new group, without the write.

The story is `a_member_that_heard_a_disk_before_its_loss…` in `paxos`. It fails with the patch, and stays as a test. There the new disk is another node, since that harness has one disk for each.
