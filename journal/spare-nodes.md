# Spare nodes, hubs and stand-ins

## The problem

`fleet-on-one` had never reached its end. **It still has not.**
We ran its density, 30 nodes to a core, on 12 cores, and counted each node's frames by kind and its turns by cause (`93eab3f7`).

- A wake-up costs 125 to 180 µs there, and the profile is flat. So only their number matters.
- An idle node woke 146 times a second. Its turns explained 117. Each connection had a timer of its own, to find out whether it had hung.
- Leaders are packed on each site's first node, so 28 of a zone's 40 nodes hold nothing. Yet each had a sentry, 39 neighbours, nine partners and a tick every 40 ms.

## What changed

1. **All connections beat together,** and a receipt waits for one more beat, in which a slow heartbeat does its job.
2. **A node that holds nothing has no sentry, and ticks every 250 ms.** One that holds replicas asks a first node for fast heartbeats, which makes that its sentry.
3. **First nodes are the hubs:** exits, gateways and sentries. A spare node then monitors only its zone's hubs and its own gateways.

These are single runs of 12,000 partitions and 3.1 writes a second for each node, in a build without LTO, while other cores compiled. The first two columns include the counting.

| | before, 321 nodes | 1 and 2, 360 nodes | all three, 360 nodes |
|---|--:|--:|--:|
| an idle node, % of a core, against 1.5 | 1.82 | 1.31 | 0.97 |
| the nodes' cores under the load, of 12 | 11.5, which is all | 11.4 | 10.3 |
| false alarms a minute | 2,460 | 2,084 | 0 |
| `local` write p50 / p99, ms | 55 / 705 | 39 / 424 | 12 / 94 |

The first column's idle time began 9 s after the set-up, and the others' after 16 s. We did not measure 1 and 2 apart.
In the simulator, with three zones of 40, an idle node's turns fall from 58 to 40 a second, and its frames from 45 to 35.

The price: a spare node's death is noticed in 6 s, unless somebody sends it a message that calls for an answer. A hub under that load takes 8% of a core, and is now most of the cost.

**The lab's clients take turns** on a crowded machine, with four times as many partitions at once. Those 360 nodes created and filled 900 partitions a second before, 1,500 with turns, and 1,940 with both. The first figure is of 12,000 partitions, and the others of 50,000.

## Stand-ins

A site's second node belongs to a copyset of second nodes. So when it took over from a dead first node, its partitions woke two more spares in its zone and three in the next.
We think that this is why `disrepair` [ends with a quarter more CPU](runs/disrepair.md#the-p99). A node that is down now goes to the end of its site's list, so the next takes its place in the same copyset.
The rule has tests. **Neither `disrepair` nor `upgrade` has been run with it.**

## On 32 cores

One run each of `93eab3f7`, on a host that took 7 to 23% of the time.

**`fleet-on-one` was founded in 47 s, was still creating partitions at 400 s, and was stopped at 450.** That is worse than the 208 s of [an earlier set-up](lone-messages.md#on-32-quiet-cores).
We cannot tell the host's part from that of the turns, or of hubs that now relay. On 12 cores, 24 small zones created 1,500 to 1,900 partitions a second. A third of a hub's frames there were relayed heartbeats, or held only announcements,
and spare nodes took two fifths of the CPU. We think that is because a client with a backlog spreads its calls over them.

`full-zones` ran for 45 s, with the counting on:

| copysets are joined after | 30 s | 3 s |
|---|--:|--:|
| CPU for a write, µs | 371 | 382 |
| frames for a write | 2.16 | 2.21 |
| a hub's frames a second, near the end | 4,060 | 3,420 |
| `local` write p50 / p99, ms | 20 / 3,998 | 18 / 840 |
| failed requests; elections | 23,152; 1,128 | 0; 0 |

The first run's failures were in its first 15 s, and its syncs had a p99 of 49 ms. They are not traced. With that, the two cannot be compared, so the wait stays at 30 s.
The fleet had 3.64 frames and 541 µs for a write. So ten sites in a zone do not by themselves explain that. Over half of a hub's frames began with the confirmation of a read, or its answer.

## What did not work

- **Code in huge pages,** shared by all nodes: 5.4% against 5.2% for a hub, side by side.
- **Keeping busy links to distant zones at rest** (`d0a8aee8`). We took fast heartbeats with 120 leaders of the directory for the cost of a creation. Heartbeats fell by a sixth, and creations did not rise.
- **Changing every node for the spare ones' sake.** At first all nodes sent slow heartbeats early, awaited every neighbour's answer, and judged resting links only at ticks.
  A write across a flapping link then took 763 ms, and takes 465 now that those hold only for spare nodes. We did not find which of the three did it.
