# A partition was handed to a damaged replica

**Found by** seed 600000104, once [a leader that has handed off sent no more snapshots](snapshots-that-skipped-their-line.md). A pinned partition had an election every second or two, for good.

**Cause.** The leader took a member that held every slot for caught up, although that had said that its state was damaged. A damaged replica drops a handoff, so an election followed, and the next handoff.
The loop used to end by luck: the member asked its former leader for the state, and got it.

**Fix.** No handoff is declared to a member that has said so. The leader stays, and mends it first.

**Test.** The simulator's `a_move_to_a_damaged_member_waits_for_its_repair`.
