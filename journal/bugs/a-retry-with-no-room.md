# A retry was refused for want of room

**Found by** a model that tried to break [an earlier fix](room-for-the-modest.md) on real nodes.

**How it showed.** On tight disks a player's write of 20 KB was confirmed, and every retry of it was refused. So a match's name could not be learnt.
In a full zone with a small cache, 2% of the transactions with small gets also timed out.

**Cause.** Room was judged before the result was looked for, so the write counted twice. And of the writes that waited for their keys' sizes, only the last took its pages.

**Fix.** A write that does not fit is refused only if it has left no result. If it has, it gets that, through the log unless it is a plain success.
A write that cannot be judged yet waits among the reads, which take their pages in turn, and wait for a new leader's state.

**Tests.** `a_full_zone_gives_a_retry_its_first_answer` and `a_full_zone_takes_a_crowd_of_transactions_whose_keys_are_on_disk`, in the simulator's `room`.

**Cost.** A refusal for room may first read the partition's head and a page of results.

A trade's retry took [another fix](a-trades-retry-with-no-room.md).
