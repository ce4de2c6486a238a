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
a name that had no partition [has got one since](#a-name-with-no-partition); it read over 3.25 MiB, which no log entry holds; its values may not be stored in the decider's zones; or the decider had no room.
The last three have one proof. The values may be overwritten once they have been read, so a retry needs a copy of them. A view that may be repeated cannot be told from one that never will be.
So a node must store every such answer, refuse it, or forget it. Views can read without limit and disks are finite, and a confined value may have no part that is allowed to store it.
Refusing stops reads for want of room (P125), and stops views that work with `bf22d2d2`. The limits could be higher, but there must be some.

**Tests.** `trades::request_ids`. The story `views_of_busy_partitions_leave_no_values_among_the_results` had been changed to send no ID. It has its old bound again with an ID at level 4, and with none at level 5.
With an ID at level 5 that bound contradicts P24, so there the decider must have exactly one copy of the answer, and the other part none.

**Cost.** A view with an ID, as from any SDK, takes a third commit, and its values stay in its decider for the result time. It uses its ID up there.
So a deleted decider does not retire while views keep coming, as with transactions that only read it. That is an open bug, and [has a proof](#a-name-with-no-partition).

## A name with no partition

**Fix.** A decider that has no partition is given none (P161), so such a view was never kept, and any write to another part changed its retry. The coordinator now locates the other parts, all at once,
and keeps the result in the first in rank that has a partition and may store the values. The test is `the_retry_of_a_view_whose_decider_has_no_partition_gets_the_first_result`.
That costs such a view one more round of reads and a commit, and uses its ID up in that part. `Outcome` finds it there, and not at the decider. Other views pay nothing.

A tester found two forms that this does not reach, after the last changes of code. The part that stands in keeps the result only for its own keyspace's time, which may be shorter than the decider's.
Keeping it longer meets [the bound on older results](a-timely-trade-that-had-expired.md), and preferring a part with a longer time helps only if there is one. The first has an expected failure in `trades::result_times`.
And if no part exists, nothing keeps which of several failed conditions was heard of first. Naming the lowest would mend that, and have each such view wait for all earlier parts. It has no test. Neither was attempted.

**What is left besides** is one case, for views and for transactions alike: the name that would have kept the result is created between two attempts.
In one history a client reads the absent name under an ID, somebody writes it, and the client retries. In the other the first attempt is lost on its way. The retry must find nothing in the first (P24), and the write in the second, if that
was confirmed before the attempt that arrives was made. The ID's time tells nothing, since it is the same in both. If the read stores nothing, all disks are the same in both. So it must store its ID where the new partition will look.

| where | verdict |
|---|---|
| In a partition that it creates, as a write whose condition fails does | [Built](a-view-that-read-afresh.patch), on the commit before this fix. It mended both expected failures, and failed `a_transaction_that_only_reads_creates_no_name`. The directory keeps a name for good, so looking players up would fill it and use up the asker's share of names. The API promises otherwise |
| In the directory, under the name | Every such read is then a commit in several zones. The new partition must be born with any number of IDs, or ask the directory about each early one, which a cut-off zone cannot (P37). Not built |
| For a view, in every part that has a partition, one after another | It is exact while one part exists. But an attempt cannot know that an earlier one met an absent name, so every view would take up to 32 commits and copies. Not built |
| Refuse a read whose ID is older than the partition | That refuses the first attempt of any caller whose clock is a little behind (P28) |

**A deleted partition** that views keep naming has the same choice. While it keeps their results it cannot retire (P73), since a tombstone has none. If it declines them, it is a name with no partition,
and the next write makes their retries wrong (P24). We prefer the right answer. It retires one result time after the last such view.

## A retry that a part refused

A tester found that the retry of a view failed as `finished` once a match that it had read was over, although its result was kept. It read every part first, and gave up at any failure.
An attempt that is refused now looks its ID up in every part that may have kept a result, and asks the best that has one. If none has, the refusal stands, and nothing is stored.
The test is `the_retry_of_a_view_gets_the_first_result_although_a_part_now_refuses`. A refused view takes one more round of reads, and fails retryably if one of those parts is out of reach.

A second tester found a hole in that. If another part's failed condition was heard of before the refusal, the search for a keeper took the finished match for an absent name, and a second result was kept elsewhere.
A finished match is now asked too, and the next part only if it has no result. The test is `so_it_does_if_the_match_that_kept_it_has_finished…`, and such a view takes one more commit.

## An outcome that called it rejected

The same tester asked for the `Outcome` of a view that had succeeded, and whose result had no room. It said `results_full`, which was only the note that stood in that result's place.
The note is now a holder's mark, of which a lookup says that there is no result. `such_results_leave_most_of_the_budget…` checks that, and it costs nothing.

## A kept result, and the fate `retry`

A tester found that in the fix. A view whose time ran out during the commit that kept it failed as if it had left nothing (P25), and its retry got values from before a later write.
The call is now in doubt from when it sends its result, as a trade is from its decision. A coordinator with no room for the decider's answer had the same mistake, by reading.
The simulator's checker had been loosened with the fix, to judge any view with an ID from its first attempt. It now goes only by attempts that were not told that they had left nothing,
and only once a log has kept a result at level 5. Until then each attempt must read afresh, as it had to before.
The test is `a_view_whose_result_may_be_kept_does_not_fail_as_if_it_had_left_nothing`.

## A view of busy partitions was refused for want of room

Below `--min-free-mb`, a view that had to hold its partitions failed. A leader took its preparations for transactions whose reads are kept, which they have not been since level 3.
It now lets them by, from level 4, where they can be told from those of other trades. The test is `a_view_of_busy_partitions_is_served_by_nodes_that_are_low_on_room`, and it costs nothing.
