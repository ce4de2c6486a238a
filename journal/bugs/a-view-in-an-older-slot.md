# A view in an older slot

**Found by** a model that tested trades from outside.

**How it showed.** Clients polled a partition with trades that only read. Its leader was paused for 0.2 s, and a new one acknowledged a write.
A view that was then sent to the old leader got the value from before, in 24 of 27 pauses. A view of two partitions saw half of a payment.

**The cause.** A view reads each part by a write under `RequestId::REPEATABLE`, so equal reads of different callers are equal operations.
A leader took the later one for a retry, and gave it the slot of the earlier. That slot's votes had been cast before the election, and were waiting in the sockets.

**The fix.** Only a request ID makes two requests one, so a repeatable write always gets its own slot. That is the leader's choice, and holds at every level.
It covers the ID's other users too: the directory's conditional writes, the catalog's, write-offs and listings by prefix.

**The test** is `a_repeatable_write_takes_no_slot_that_was_proposed_before_it_came`, in `crates/partition`.

**The cost.** Equal views that are in flight together take a slot each.
