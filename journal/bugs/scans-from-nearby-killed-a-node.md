# Scans from nearby killed the node that was asked

**Found by** a tester.

**How it showed.** Eight players who could only read each sent 190 scans of 10,000 keys, within their rate. The node aborted. So it did for twelve servers, and for scans with `at_least` at the leader's node.

**Cause.** Three things were not counted.

- Each reader got its own copy of the page, and all the copies were made before any was checked against the room for replies.
- A leader's reads of its own state took nothing from its time for large answers.
- A waiting reply was counted by its encoded size. A small key takes five times that until it is encoded.

**Fix.** Readers share one answer. Each reply after the first is charged to a time for copies, of one thread with a burst of 100 ms, and the excess is refused as `overloaded`.
Reads of the own state take from the leader's time. Replies count their items' memory.

Taking the room for a reply before making it would have bounded the memory, but not the time: a thousand unary scans would each be encoded on the node's thread.
Delaying copies in place of refusing them would have kept every distinct answer of that delay in memory.

**Test.** `copies_of_a_large_answer_are_refused_beyond_their_time_and_small_ones_never` in `nearby`, and `own_state` in `partition`.

**Cost.** By the estimate of their cost, a node gives about 480 pages of 10,000 small keys a second from nearby, or 4,800 of 1,000. Pages of under about 130 small keys are not limited.
