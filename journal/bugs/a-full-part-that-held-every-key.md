# A dark decider stopped all writes to a full partition

**Who found it.** A reviewer of the known issues. The fault model had called it a limit.

**How it showed.** A trade found Bob's partition full, and its decider's zone went dark. Bob then took no write, not even the delete that would have made room.

**Cause.** From level 4 such a part held every key, so that `partition_full` was [true at one moment](../one-id-one-change.md) with the decider's conditions.

**Fix.** It holds only its own keys. The coordinator begins again: all other parts hold theirs, the decider too, and the full one is asked last. If it is full then, that is the moment.
The decision checks that the decider's own hold has lasted, and so that all have. Lines already prepare in that order.

**Test.** `trades::full`. It fails with the old hold, and also with the narrow hold alone, which gives the error of no moment.

**Cost.** It needs level 5. A trade that fails as `partition_full` takes three commits more, and holds its decider's keys for one of them.

## A partition past its expiry still waits

A holder H is cut off from its decider, and its time comes. A client asks for a key that the trade does not name.

| answer | wrong if |
|---|---|
| Its value | The trade was released long ago. The partition has then outlived its time without bound (P62), and a write that is taken now is deleted later |
| That it has gone | The client then does what lets the decider decide. The trade follows an expiry that has taken the keys which it tested (P160, P161) |

H gets the same messages whatever its decider does. The second answer was the first design, and [lost a confirmed trade's part](a-part-that-lapsed.md).
The decider could refuse after H's time, as for a match. But a trade's atomicity would then rest on two zones' clocks, and one that was decided in time would still need a version before an expiry that has already been given the next.
So it refuses. That is the case `expired-and-held`.
