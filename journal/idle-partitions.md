# Nothing at once for a partition that nobody uses

## The problem

Once [snapshots were granted](granted-snapshots.md), a lost zone failed few requests, but the others' p99 stayed at 6 to 50 times the healthy one. Nine in ten of the partitions that caused the work were idle.

- Every follower of a failed leader was visited, and all elected at once. The census took 13 to 20% of a survivor's thread throughout, and a leader that had lost its second zone waited in the same line for its rescue.
- The dark zone was replaced as a witness at once, although it counts as lost only after 20 s. It was nearer than the next zone, so it was passed over for data, and never looked at again.
- Its return copied every partition back.

## What we do

1. **A wave.** The census gives each idle follower a timer, and leaves it at rest in its cohort. The timers follow a hash of the ID, so the members agree on the order. A request begins its election itself, as before.
2. A dark zone stays a witness until it is lost.
3. An idle partition is never moved for speed: not back to a nearer zone, and not off a saturated thread. A zone that was added still takes its share, as P100 promises.
4. Handoffs that are not urgent start 4 ms apart, and none starts while it could only wait for a refill (`9f473b0f`).
5. A census that only counts rests 200 µs for each visit of the last.

We thought of pacing the shard's queue of elections instead. But a second successor's queue would skip what is already won, catch up with the first's, and duel with it from there on.

## Runs

**The city ran only a forerunner of this code,** once for each row, with seed 770663818. It had 2 to 4, and the first change of [one-promise.md](one-promise.md). Each partition spread its own election, so the census still visited all. It also shed no leader for crowding
just after a failover. "Cap" is a quantum of 2 ms for all work. The first two rows lasted 16 s, without the return. All histories passed, and **no run failed a request elsewhere.** Times are in ms.

| scenario, disks | switches | stolen | healthy p99 | bystanders from 2 s | recovery p50, p99 | repair, s |
|---|---|--:|--:|--:|--:|--:|
| `zone-loss`, memory | no pace for handoffs | 0.5% | 15 | 37 | 598, 1,122 | |
| `zone-loss`, memory | cap | 14% | 37 | 709 | 922, 4,194 | |
| `zone-loss-in-use`, memory | cap | 3% | 14 | 65 | 549, 963 | 39 |
| `zone-loss`, shared | cap, and a grant of at most 8 MiB/s | 0.2% | 24 | 848 | 672, 1,180 | unfinished |
| `node-loss`, memory | cap | 0% | 10 | | 334, 399 | |

On the shared disk the bad seconds mostly had syncs of 111 to 249 ms, with the city copying under 60 MB/s. So a lower grant buys nothing there. In memory the worst seconds were the idle elections, and the return.

The census's timers were measured on 12 nodes and 12 noisy cores, with 6,000 idle partitions in the dark zone and 16,000 writes a second. One run each:

| | `zone-loss`: recovery p99 | its first second's bystanders | `zone-loss-in-use`: recovery p99 |
|---|--:|--:|--:|
| the forerunner | 959 | 93 | 436 |
| timers in place of visits | 807 | 128 | 395 |
| and three times the backlog's share, with the census's at 50 | 684 | 233 | 414 |

The last row takes from bystanders what it gives to recovery, and is not shipped.

A wiped disk among 100,000 partitions, of which 5,000 are in use, gave a write p99 of 514 ms and a repair of 21 s. With the wave and quanta of 0.4 to 2 ms it gave 35 to 45 ms and 11 to 14 s, in three runs.
That tail was the first writes to partitions that had lost their leader, so those lately used now come first. [Shares under repair](shares-under-repair.md) has the quanta that shipped. We have not timed the two as they shipped.
Capping the backlog's quantum as low as the others' gave 264 to 340 ms, since a new leader's commits wait there.

## Requests that went astray

While all elected at once, it did not matter which member held a request. With the wave, 9 of 30 simulated requests waited for an election timeout, and a few real ones took 650 to 820 ms.
The leader had been the last of its zone to be found down, so for a millisecond the members passed its requests to and fro, and left them with one that was not first in line. Such a request then skipped the new leader too, since it had missed before.
A member now keeps to the leader until that has failed, and misses count only within a ballot.

The new timing also showed an old stall of 5 s. A starved candidate's Prepare arrived after it had given up, and the others allowed it its whole margin. They now ask it within 2 s.

## What failed

| idea | result |
|---|---|
| A cohort once the leader's group has lost its majority | Beside a cut link and a starved zone, a write then timed out after 20 s. Dropped |
| Passing over the suspect neighbours of a distant leader | It saved 35 ms if they died within 30 ms of it, and cost 460 if they died 60 ms later. Dropped |
| A short quantum for all work in an outage | The backlog holds the awaited elections too. No capped run recovered sooner than the uncapped one |
| Electing every partition in use as soon as its leader is down | `node-loss` on nine nodes: 274 and 293 ms, against 344 and 307. But a false alarm would elect them all. Not shipped |
| No slow start for streams just after a neighbour fails | 307 against 344, and 293 against 274: noise |
| A wave that began after a fifth of its time | A saturated zone elected only 4,720 of 5,000 in 9.5 s. It now begins after a tenth, its timers do not give way, and elections stop giving way at 7 s |

## What is left

- **Every target for latency was missed in the runs above,** or is unmeasured on this code. So are ten runs of ten, `zone-cut` and `site-loss`.
- After a node's loss the SDK leaves it at 155 to 165 ms, and only then do most elections begin. Nodes know much sooner, and could tell their clients.
- Idle nodes cannot be chosen as successors: only data members can lead, and a copyset is all busy or all spare. [Spreading the copies](more-survivors.md) lost at peak.
- The cohort's promise (`058b41a2`) was not measured again.
- An idle leader that has lost its second zone is still rescued at once.
- With one more step in each pass of the census, `a_long_dip_leaves_no_request_unanswered` left 105 requests unanswered. The step is gone, but the weakness that it showed is not traced.
- `a_node_that_is_late_with_its_own_work_serves_its_clients_while_it_repairs` depends on timing: it loses each frame that has a Declare, which can be all of a starved leader's. Elections that came a tick later showed that.
- `a_former_group_that_has_gone_back_never_serves_and_learns_of_the_move` failed under one timing. A deleted name was written again through the zone whose three disks were all old. It was created there, could not elect, was cancelled, and was created there again. That is not mended.
