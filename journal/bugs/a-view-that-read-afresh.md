# The retry of a trade that only read got other values

**Who found it.** A tester. The fault model had called it a limit.

**How it showed.** With no fault, two calls under one request ID gave Bob 1 gold and then 2.

**Cause.** Such a trade, a *view*, ignored its ID.

**Fix.** [`trades/keeping`](../../crates/shard/src/trades/keeping.rs): a view that came with an ID is read as before, and then sends its result to its decider, as a decision with no part and no holders.
It answers with what the decider returns, which is the first result. It needs level 5. At first it did not, and a tester filled a decider's whole budget through a leader of `bf22d2d2`, which has no cap for views.

| option | verdict |
|---|---|
| Decide it like a trade that writes | It would hold quiet partitions, create absent ones, and be refused above 3.25 MiB |
| Keep only a hash, and refuse a retry that reads otherwise | An SDK's retry of a lost answer would then fail |
| Let views use the whole budget for results | A dashboard would make writers fail as `results_full`, as [views once did](trades-and-their-neighbours.md). They may fill a quarter |
| Have the SDKs send no ID with a view unless the caller gives one | It would spare most views the commit. But each SDK names the ID in its errors, for a repeat, and old ones would still send it. Not built |

**What is left.** A view is never refused for its result's sake, since programs rely on that. So its retry reads afresh if the result was not kept:
its decider has no partition, and may be given none (P161); it read over 3.25 MiB, which no log entry holds; its values may not be stored in the decider's zones; or the decider had no room.

**Tests.** `trades::request_ids`. The story `views_of_busy_partitions_leave_no_values_among_the_results` had been changed to send no ID. It has its old bound again with an ID at level 4, and with none at level 5.
With an ID at level 5 that bound contradicts P24, so there the decider must have exactly one copy of the answer, and the other part none.

**Cost.** A view with an ID, as from any SDK, takes a third commit, and its values stay in its decider for the result time. It uses its ID up there.
So a deleted decider does not retire while views keep coming, as with transactions that only read it. That is an open bug.

## A kept result, and the fate `retry`

A tester found that in the fix. A view whose time ran out during the commit that kept it failed as if it had left nothing (P25), and its retry got values from before a later write.
The call is now in doubt from when it sends its result, as a trade is from its decision. A coordinator with no room for the decider's answer had the same mistake, by reading.
The simulator's checker had been loosened with the fix, to judge any view with an ID from its first attempt. It now goes only by attempts that were not told that they had left nothing,
and only once a log has kept a result at level 5. Until then each attempt must read afresh, as it had to before.
The test is `a_view_whose_result_may_be_kept_does_not_fail_as_if_it_had_left_nothing`.

## A view of busy partitions was refused for want of room

Below `--min-free-mb`, a view that had to hold its partitions failed. A leader took its preparations for transactions whose reads are kept, which they have not been since level 3.
It now lets them by, from level 4, where they can be told from those of other trades. The test is `a_view_of_busy_partitions_is_served_by_nodes_that_are_low_on_room`, and it costs nothing.
