# A caller whose clock was behind got its timer early

**Who found it.** A tester. The manual had described it as a rule.

**How it showed.** With no fault, a timer of an hour was due 50 s early if its request ID was 50 s old. A player could shorten a craft by setting her clock back.

**Cause.** A timer's time is in its key, and every attempt had to give the same key. So the delay counted from the ID.

**Fix.** [`timers`](../../crates/store/src/timers.rs): the node counts from its own time if that is later, and puts that time in the key's name in place of the ID's. The ID that the request bears then gives back the key
that a prompt attempt would have had. Attempts are compared by that, as they were already for private IDs. So a retry is the same write, also across `finalize`, and another delay under one ID is still refused.

| option | verdict |
|---|---|
| Refuse a timer whose ID is old | A retry after a failover has such an ID |
| Let the log move the key as it applies | Preloading and holds would name another key than the one that is written |
| Leave the time out when attempts are compared | Another delay under the same ID would pass for a retry (P27) |
| Replace only the time in the name | Two IDs that differ only in their times would get one key if they came together. So the rest is mixed with the lateness |

**Tests.** `a_caller_whose_clock_is_behind_waits_the_whole_delay_and_its_retry_sets_no_other`, for a write, a trade and an `issue`, and two in `timers`.
`a_timer_is_set_once…` demanded the ID's time exactly, and now a time between that and the answer.

**Cost.** It needs level 5. Each replica looks at the keys that a write puts, with no allocation. A timer is later by the time that failed attempts took.
A match's lifetime still counts from its ID, so a slow caller's timer for the last seconds of a match can fall after its end.

## What is left

A zone with no agreed time gets an ID from an hour before its clocks. In one history the clocks are right and the caller is slow. In the other the clocks are an hour ahead, and the caller is right.
The zone's disks and messages are the same in both. Counting from the clocks makes the second timer an hour late, and refusing stops every timer of a cut-off zone (P37).
So there it counts from a time that has surely come, unless most zones' clocks are within a minute of the caller's. If an agreed time arrives before the delay is over, the first timer is early.
