# Each node says what pauses to expect of it

## The problem

The fleet took a peer for dead 709 times a minute with no fault, which is once in 80 s for each node. A pause earned a margin that was gone in 4 s, so each such pause met the bare timeout of 120 ms.
Probes cannot help, since a paused machine is silent to everyone. And no one timeout can both ignore a pause of 300 ms and fail over in 200.

## What we do

**A pause is remembered for as long as another of its length is to be expected.** A node sorts the gaps between its own turns into five lengths. Three separate spells of one length within half an hour are a habit,
which ends after six of its mean gaps with no pause. Frames carry the longest habit, and peers wait for it. A node with no habit, and no pause for 10 s, is steady, and its zone gives it up after 80 ms.
One that stands still for 1% of the time hands its leaders to a far steadier neighbour.

| option | verdict |
|---|---|
| Peers remember the delays that they see | Not built. A resting link has one sample in 3 s, and a peer that is newly monitored has none |
| A fixed memory of tens of minutes | Not built. One minute of starving, or a load's set-up, would slow every failover for that long |
| The longest of the last 16 spells | Built first, and replaced on reading. Frequent short pauses push out the rare long ones, or keep an old long one in mind |
| A new field or message | Not built. `871cc16f` could not decode such frames, and so would not see the level at which it must stop. The margin had five spare bits |
| **A habit for each length, in those bits** | Chosen |

## What each part gains

**The habit.** In the simulator, nodes pause for 50 to 300 ms every 45 s. Once they have done so seven times, seven more cause no election, repair or snapshot. The price is a failover of up to 550 ms on such a node.

**Moving leaders.** The scenario `pauses` ran once each way with seed 1, on twelve cores and without link-time optimisation. Its nodes pause about every 3 s. No request failed.

| phase | elections: before, after | handoffs | `local` write p99, ms |
|---|---|---|---|
| healthy | 0, 0 | 0, 1 | 14, 13 |
| each site's first node pauses: the first 55 s | 498, **1,145** | 202, **9,095** | 214, 162 |
| the next 20 s | 38, 0 | 1,037, 4,980 | 198, **18** |
| all pause: the first 45 s | 104, **584** | 1,061, 1,282 | 204, 178 |
| the next 22 s | 0, 0 | 99, 109 | 213, 203 |

We had expected far more elections before. But pauses 3 s apart keep the old margins up, so this scenario mostly shows the placement. Learning costs more elections than it did, presumably since a steady node is given up sooner.
Each of 6,000 partitions also moves about twice: once to the steady node, and by our reading once to its copyset.

**Steady nodes.** The city's `node-loss` ran for 12 s on 32 quiet cores, once each way with seed 7. Times are in ms.

| | the zone finds it down | other zones do | recovery p50 | `local` p99 | p99 |
|---|---|---|--:|--:|--:|
| 120 ms | 84 to 125 | from 192 | 307 | 348 | 346 |
| 80 ms | 54 to 86 | from 190 | 257 | 307 | 346 |

So the targets of 250 and 320 are **missed**. Over 200 ms of the `local` p99 come after the detection.

## What the shorter timeout showed

- A leader that restarted just after it had been given up was sent one Prepare for each partition. A cohort now repeats its Prepares in bulk.
- [A detour through a starved node](bugs/a-late-detour.md#what-is-left) was given up between its frames.
- [A restore could wait for a registry for good](bugs/a-registry-taken-back-under-a-restore.md).

## What is left

- **No new rule holds back copies after an alarm.** A silent member is replaced only after 20 s, and requests draw a leader back only after 1.5 s. But an election or a rescue that finds a zone silent still fills its witnesses at once.
- The first three pauses of a length still raise alarms, and a restart forgets the habit.
- A first successor is chosen with no regard to pauses. It hands over afterwards.
- The SDKs leave any node after 120 ms. The fleet has not run on this.
