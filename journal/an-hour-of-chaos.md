# An hour of chaos

## The problem

The first hour of `chaos` filled about 30 GB and ended with no verdict. We blamed the disks that nodes
set aside and the copies that the lab makes, and deleted some by hand while it ran, which probably broke it.

## Set-aside disks

The lab now deletes a node's remains whenever it has killed that node, and before it copies its disk. It does
not ask the cluster first, as an operator would: under endless faults the answer would rarely be yes. No node
reads remains, so this can hide no loss. It also made one fault stronger. Corruption picks eight files of the
node's folder, and had been wasting some of them on remains.

## The log that was never cut

With no remains at all, twenty nodes still took 15 GB after 23 minutes. Three of them held 1.6 to 2 GB each,
nearly all of it log.

A round of saving begins after 128 MiB of log or two minutes, and both were counted from the start of the
process. `chaos` restarts a node more often than that. So some never cut their log, and each start had more to
replay. A node in a crash loop would have filled its disk in the same way. Now what is replayed counts as written.

No check had caught it, since nothing was wrong but the size, and the simulator's small logs fill within
one life. A limit that is meant to bound something on disk must be counted from the disk.

With that, twenty minutes levelled off at 415 to 490 MB a node.

## The verdict: it failed

All three runs shared a machine with a load average of 80 to 160, and kept their disks in memory. The nodes of the full
scenario got about two cores between them, and completed under half of the 4,000 writes a second.

| run | code | operations checked | unavailable afterwards, of 2,000 | verdict |
|---|---|---|---|---|
| an hour, seed 2557902121 | `07856cc` and the pruning | 24,631,362 | 465 | **failed** |
| 20 minutes, seed 576050248 | `b021145` and the sliced storms | 7,557,539 | 153 | **failed** |
| 8 minutes at a tenth of the writes and moves, seed 803026304 | the same | 690,672 | 0 | passed |

No answer was wrong, and no node crashed. The violations were partitions that could not be read back, markets
that could not finish, and in the hour [unanswered requests](unanswered-requests.md), on code from before that fix.
The third run is a diagnosis, and no substitute for the others.

Those partitions had lost their data. We asked the 18 nodes that answered about twelve of them, during the hour. For nine, none of the
nodes that their last known floor named had any record left. One had a single copy, and of two we found no trace.

The lab destroys at most one disk a minute in a zone, which is within f_d only if repair takes less than a minute. We watched
how many replicas still counted on each destroyed disk. At a tenth of the load, 21 of 23 disks were down to a handful within 13 s, and two took 25 and 34 s.
At the full load, 3,400 of about 5,000 were left after 36 s, when we stopped looking. So we believe that second disks were
destroyed before the first were replaced. We could not trace that in those runs: by then the evidence had been wiped too.

## Three wrong suspects

From reading, we blamed three things. Repairs and copies waited while a node was in a storm. The budget for copies carried over
only 20 ms. And a partition that had lost a disk waited in one queue with those that were only badly placed.

All three were real, and `e8320f7` fixes them (`node/src/context/urgency.rs`). But none was the cause. We ran the failed seed again with each node
logging its queues every second, and the state of one partition in sixteen. Once under way, nodes were in a storm 7% of the time at most,
and their queues held under ten partitions on average. Repairs were not waiting to begin. They began at once, and did not finish.

## One partition, from whole to lost

This is a `local` partition on the old code, with all twenty nodes and the lab on one core. Seconds count from when its leader saw the first loss.

| second | what happened |
|---|---|
| −22 | It is whole on n5, n7 and n8. n5 leads from −2. |
| 0 | n7 is back with a new disk. |
| 1 | n5 declares a move that a client asked for, which would also leave the lost disk behind. |
| 2 | n8 has not answered within a second. n5 gives the hop up for a rescue, which declares **the old members again, lost disk included**. |
| 2 to 38 | The rescue is late too, and starts again each time. n8 is up, and its log grows, but no declaration gets its vote in time. |
| 38 to 63 | n5 loses the lead. Among further faults, no election succeeds. |
| 68 | n5 is back with a new disk. n8 has every slot, but one of three is no quorum. |

So no copy was dropped too early, and no quorum was miscounted. The partition spent a minute one disk from loss, and the lab took that disk.
Of the 124 that we followed, 17 lost their leader for good in those same two seconds.

## The causes

1. **The backlog had no bound in time.** Declarations wait in it, and beats and the commits of settled partitions go past. A turn took 64 parcels, so a node
   with few turns fell far behind and still looked well. In another run of the old code, its oldest parcel was 4.4 s old at the 99th percentile of all samples, and 21 s at
   worst, with 30,000 behind it. Now a turn also takes up to 2,048 that have waited half a second.
2. **A late declaration was undone.** Its second was fixed, each new start voided the votes on their way, and the rescue put the lost disk back. With
   the first cause, that need never end. Now the wait grows with the peers' slack, and a handoff to the leader itself gets ten seconds more while its members are up.
3. **A repair did too much.** It also moved groups back to the nearest zones, and waited until every member was warm. On `e8320f7`
   we saw one wait 12 s for a member that had nothing to do with the loss. Now a lost disk is replaced by the smallest change, and after a second a warm quorum
   is enough. An empty member is better than a lost one: it votes, and the partition survives the next disk while the copy is still under way.

`sim/tests/sim/repair.rs` has a story for the second and the third, and both fail on the old code. Its story of one storm after another
passes on the old code too. The backlog's bound is tested in `node/backlog.rs`, since no simulated node is short of turns.

## The same seed again

Seed 576050248, 1,200 s, with the scenario unchanged. The cores are those of the nodes and the lab together.

| code | cores | operations checked | unavailable afterwards | verdict |
|---|---|---|---|---|
| old, `d808d19` | 1 | 965,493 | 282 | **failed** |
| old | 2, and about a half for the last fifth | 3,998,626 | 184 | **failed** |
| old, only 600 s | about 1, among busy loops | 748,186 | 0 | passed |
| new, `5c08be6` | 1 | 1,148,860 | 0 | passed |
| new | 2 | 5,814,922 | 0 | passed |
| new, a second run, with no extra logging | 1 | 761,682 | 1 | **failed** |
| old | about a half | | at least 3 of the 124 followed | **lost data**, stopped at 480 s |
| new | about a half | | at least 4 of the 124 followed | **lost data**, stopped at 480 s |

Two cores to themselves were not enough to starve the old code: none of the partitions that we followed was lost until it had to share them.
Three runs of `e8320f7`, and the one that measured the backlog, were stopped early and have no verdict.
We do not know what became of the one partition in the second run on one core: it may be lost, or only stuck.

## What remains

With half a core for twenty nodes, the new code loses partitions too. In the one that we traced, the repair was declared within a second or two. Then one of the two
survivors found its disk full, and was restarted twice. Replaying its log took so long that it was away for 42 s, in place of a few. The other was restarted too. The next disk
went before they had met for long enough. No order of work helps a group that has no quorum. A shorter replay would, and so would f_d = 2.

**The tolerance counts the failures between two repairs, and a repair needs a quorum that is running.**

## With the fixes

Every run kept its disks in memory, and shared the machine with other work.

| run | code | cores | operations checked | unavailable afterwards | verdict |
|---|---|---|---|---|---|
| the hour again, seed 2557902121 | `0ee2356` | 10 | 41,534,301 | 0 | passed |
| 35 minutes, seed 3367304434 | `7bc5047` | 8 | 24,073,246 | 0 | passed |
| 20 minutes, seed 576050248 | `7bc5047` | 1 | 1,156,644 | 363 | **failed** |

The hour that passed had five times the cores of the one that failed, so it does not show that the fixes alone were enough.
Between the first two rows, a short run found [a partition with a quorum and no leader](stale-hearsay.md).

**On one core `7bc5047` still failed**, and by more than `5c08be6` did. It completed 7% of its writes. No answer was wrong, but we
do not know whether those 363 partitions were lost, or only slow to return, nor whether a later change made it worse.

[Starved nodes](starved-nodes.md) takes it from there.
