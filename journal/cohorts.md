# Failing over by cohort

## The problem

When a node or a zone failed, each of its partitions elected a leader at once, and by itself. Ranks, three backoffs, three waiting lines and a
[forecast](election-storms.md) kept those elections from getting in each other's way. That had four costs, all of which we reproduced on `618b08f`.

- A pause of 4 s in an idle cluster of 400,000 partitions caused 44,876 elections, for partitions that nobody was using.
- Clients in other zones were served up to 1,155 ms after a zone was lost, not counting their round trip.
- When a zone that had been cut off came back, it caused 491 to 2,745 more elections, although all its partitions had leaders.
- A simulated client that kept retrying a partition in a dark zone caused 120 directory lookups in 5 s.

[The protocol](../docs/internals/protocol.md#when-it-elects) says what replaced this. Here is why.

## Choices

**The bulk Prepare is an encoding, and not a second election.** We could have given a cohort its own candidate, with one set of voters for all its
partitions. That would have saved more work, but it would have needed its own rules for expansion, refusals and fetches, and so its own proof. Instead each
partition keeps its candidate. A `CohortPrepare` names the floor by its ballot, and stands for exactly one ordinary Prepare. Anything unusual is answered in
the ordinary form. A test holds an election in both forms from the states of 6,000 walks, and compares every node after every answer. The planted mistake
answers in bulk although it knows of another intent, and the walks catch it at their fifth seed.

**The cohort's pre-vote asks about a node.** It is not in `paxos`, because it decides nothing about safety. We kept it although the
[detector](detours.md) now asks third parties too, since it costs one round trip inside the zone, and a node that has itself been cut off cannot win it.

**One first successor replaces the ranks.** Requests go straight to it, and it campaigns when the first one arrives. Everybody else waits for a randomized timeout.
A replica that has no request waits for seconds, so no forecast has to hold it back while the first successor works through its queue.

**An idle partition waits only for a leader that may come back.** A leader that has restarted or stepped down will not, so nothing waits for it. Nor does a
partition wait that has lost a data zone, or the root: a node that lacks the catalog sends no request for it, which a story showed at once.

**New leaders are spread only over the members that hold data.** A witness would have to fetch a snapshot first, from the same nodes that are the bottleneck.
So the spread is decided by [packing](packing-leaders.md), and we lowered its limit from 4,096 leaders on a node to 1,536. With 2,100 partitions on one node,
`site-loss` took 222 to 274 ms in six runs. With 275 it took 156 ms, and with the new limit 180 ms. The limit has [since been raised to 2,304](packing-leaders.md#what-it-gave), for the sake of `peak`.

## Where the time goes

The figures below are from one machine with 8 cores, and builds without link-time optimisation. The zone scenarios had four zones of three nodes, 4,000 partitions and
6,000 more in the doomed zone, and lasted 24 s. Two surviving nodes hold about 3,100 elections each, which is near the share of the busiest two in the city.

We expected the bulk messages alone to pay, and they did not: the first version recovered in 557 to 696 ms in four runs, and the old code in 602. The profile had no hot spot.
Of 723 ms that the two nodes worked under the profiler, applying writes took about 70, sweeps 55, encoding and decoding 54, and starting campaigns 47. Four changes together (`9e8ff36`)
took two seeds from 557 and 619 ms to 518 and 471.

- A new leader's introduction leaves out the intents that its voters have already promised on.
- A follower does not apply its deferred slots in order to promise.
- The new configuration is worked out once for a cohort.
- Campaigns begin while up to 8,192 messages are waiting, where they used to wait for none. The last elections' round trips then overlap the others' work.

**An election is still not cheap.** Together with the write that waits for it, it keeps a thread busy for about 85 µs. Letting the collection of old intents wait behind
elections (`4920c5d`) is within the noise of `site-loss`: 251 and 232 ms with it, and 274 and 222 without.

## Result

The new build, `86b9a9e`, also has the new detector, acknowledged links, flow control and packing, so the gain is not this change's alone. Each row is three seeds, with the builds in turn.
The hypervisor took up to 13% of the cores' time, and over 3% in five of the 24 runs.

| ms | `618b08f` | `86b9a9e` | target |
|---|---|---|---|
| `zone-loss`, recovery p99 | 647, 758, 506 | 434, 516, 520 | < 500: **met once** |
| from other zones, less their round trip | 856, 946, 840 | 432, 498, 508 | < 500: **met twice** |
| bystanders' p99 | 17, 23, 12 | 28, 52, 44 | < 15: **missed, and worse** |
| `zone-cut`, recovery p99 | 700, 1,081, 852 | 463, 578, 399 | < 500: **met twice** |
| slowest | 700, 1,090, 852 | 492, 619, 399 | < 1,000: met |
| from other zones | 1,081, 1,155, 1,073 | 446, 573, 377 | < 500: **met twice** |
| elections when the zone returns | 716, 491, 2,745 | 0, 0, 0 | |
| `site-loss`, one zone of nine nodes | 197, 172, 165 | 189, 224, 185 | < 200: **met twice** |
| `node-loss` | 175, 176, 163 | 210, 219, 175 | < 200: **met once** |

The last two rows are slower, because packing puts 1,300 leaders on the lost node where there were 680. The short runs exaggerate the bystanders' p99, since the wave is a larger part of them.
With 20,000 partitions on the same two nodes, one run of the old build and one of nearly the new recovered in 1,130 and 696 ms. But the bystanders' p99 rose from 21 to 227 ms, all of it in the five seconds of the wave. We suspect that requests
which wait for elections fill their clients' [windows](../docs/internals/flow-control.md), and have not traced it.

The idle cluster's pause now causes 4 elections. A pause of 300 ms under load causes 553 where it caused 735, since many of those partitions do have a request waiting.
About 530 leaders then followed their players back, but another 600 moves were made for balance, and 4 requested moves failed. So some partitions probably change leader three times, where the target is twice. That is one run.

## The three symptoms

**Other zones were late to find the new leader.** A node did not monitor the leader that it forwarded to until the request had stalled, and then tried the dead zone's members one after another.
It now monitors from the first forward. Our first fix stopped there, and a simulated outsider took 651 ms: it timed out the leader, and then the leader's first successor in the same dead zone.
It now asks a member in another zone, which already knows, and takes 376 ms. The old code took 566.

**Some recoveries took 2.2 to 2.6 s.** We did not reproduce that: the old code's slowest here was 1,688 ms. By reading, a witness monitored data members only every second, and a forward that it had sent
to one was not retried until the forecast ended, up to 2 s later. Both are gone.

**Requests for a dark zone multiplied,** because each refusal was retried within 250 ms, and each retry dropped the hint and asked the directory again. Such a request now waits at its node for up to a second.
The story that made 120 lookups allows 12.

The elections after a zone's return had a cause of their own. Its replicas still believed in their old leaders, took the return for a fresh start, and asked only their own group. They then outbid their successors whenever
their node's number was higher. A replica that has been cut off now asks every zone.

## A leader that restarts

A leader that was back within the idle wait had not failed, so its partitions formed no cohort: 63,000 held single pre-votes in one run of `dense`. A higher boot count proves what the cohort's pre-vote would ask, so they now campaign without one.
That holds only if this process has heard the earlier boot. A node that started later may have missed an election, and asks for each partition as before.
In the simulator, 1,016 such partitions sent no single pre-vote or Prepare, and 1,017 elections were won. We have not run `dense` since.

## What is left

The sweep over every partition has [since gone](cohort-repairs.md). A member that has missed writes can still be the first successor, and must then fetch a snapshot.
