# A group of five stops voting when a new disk reports

**How it showed.** Seed 1000146 stalled in a run that saved more often than usual. With f_d = 2, one node was down and a second got an empty disk. The other three elected a leader, which took the new disk in.
A moment later they all abstained, until the first node was back. That is within the tolerance.

**Cause,** by reading and from the trace. In a group of over three, `Neighbours::had_heard_mates` wants reports from all the mates that were alive at one moment. The new disk has reported only since the other node went down, so there is no such moment.
The other way is a majority that has proven itself in the new group, and each of the three waits for the others to do that.

**Test.** `debts::known_issues::a_group_of_five_serves_while_one_node_is_down_and_another_gets_a_new_disk`, which is expected to fail.

**The fix to try.** Let the report of the disk that was replaced stand for its successor's, at the moment at which it was heard with the others. It has not been attempted, and needs the models of old disks.
