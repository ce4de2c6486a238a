# A trade's retry was refused for want of room

**Found by** a model that tried to break [an earlier fix](a-retry-with-no-room.md) on real nodes.

**How it showed.** On tight disks a player's trade of 20 KB a side applied, and every retry got "low on disk space".

**Cause.** Each attempt prepares under a new ID, so a holder sees no repeat and refuses. Only the decider has the result, and it was not asked after a refusal that may be retried.

**Fix.** When a holder has no room, the coordinator first asks the decider whether the trade has been made.

**Test.** `nodes_that_are_low_on_room_give_a_trades_retry_its_first_answer`, in the simulator's `trades::neighbours`.

**Cost.** Such a refusal takes one more read of the decider.
