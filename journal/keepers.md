# A mark for each node, held by keepers

## The problem

Disks that go back together agree with each other. On nine real nodes, a zone that was put back revived a partition that had left it, and the
true copy was then deleted. [The restart rule](one-restart-rule.md) therefore asks a record outside the zone. This entry is about what that
record holds, and where. Its cost had to follow nodes, and stay under 2% of `peak`'s CPU, which is 18.2 cores (364 µs for each of 50,000 writes a second).

## A slot for each partition, or a mark for each node

| | a committed slot in each directory entry | a log position for each node |
|---|---|---|
| updates a second in `peak` | about 20,000 | 324: 54 nodes, six keepers each |
| in a fleet of 960 nodes and 400,000 partitions | about 360,000 | 5,760 |
| CPU for one | 31, 53 and 54 µs, over all replicas | about 360 µs at the keeper |
| share of `peak`, listed each second | 3.4 to 5.9% | 1.3%, if the sender pays as much again |
| reads at a start | one for each replica | six |
| covers | commits | all that a disk logs: promises, intents, births, forgotten names |
| an old disk refuses in | partitions that were written since | every group without enough current mates |

Both costs are from 15 real nodes of the dev build on four cores of a crowded machine, and the shares are extrapolated. The slots were not built:
their cost is that of transactions of 250 small puts to a `regional` partition, and their rate assumes that 89% of partitions are written in a second. The keeper's is
its CPU with nine busy senders less that with idle ones, in four pairs of 8 s: −210, 282, 417 and 950 µs. Heartbeats drown it, so it gives only the size.
An idle keeper pays a wake-up and a sync for each listing, which a busy one shares.

Slots fit the budget if they are listed every 3 to 5 s, which widens the window by as much. Marks won, and the last row is their price: a zone that has gone back whole needs an operator, even for partitions that lost nothing.

## Where the marks are

| option | what became of it |
|---|---|
| keys in directory partitions | Designed, and dropped before any code. A listing is then a write that its replicas must list in turn, so they would have to tell it from other writes. A cluster that grows from one zone to two has its whole directory in the first |
| a system partition for each zone | Needs creating, finding and rebuilding, and a survey to restart. Led in the zone, it goes back with that zone and its neighbour |
| **keepers: a register in the log of each of six nodes** | Chosen. It has no leader and no start of its own, and their records do not move the keeper's own position |

In the simulator an idle cluster logs nothing in 70 s, and 50 writes a second cost each keeper one record a second for each sender.

## What is easy to get wrong

- **A read is not enough.** An earlier run's listing may still be on its way, so a run is current only once it has swapped.
- **An old log grows.** A few starts while cut off make it longer than the mark that it lacks. So the next start fixes a run's end.
- **Crash loops crowd the history.** A run enters it only once enough keepers have answered, or 32 starts while cut off would make a sound disk old.
- **A disk can be put back to the history that it left.** So an old run lists a void mark.
- **Marks are by disk, not by node.** Otherwise a new disk that restarts before its first listing meets its predecessor's mark.
- We first waited for half of the keepers before calling a disk old. One that has more of the disk's last run is proof enough.

## Handing marks on

Only a node listed its own mark, and a keeper with none has nothing against a disk. So in the simulator, a zone that was down while its keepers got new disks, 30 s apart, came back current without a listed write.

| option | what became of it |
|---|---|
| A new keeper abstains | Not built. It cannot tell a node that is down from one that never listed, so honest disks would wait for an operator |
| A new keeper asks for marks | Not built. To learn whose keeper it is, it must work out every node's keepers |
| It takes a mark from fewer than half of its fellows | In the model, keepers that missed a healing spread their void mark, which would make a sound disk old |
| It takes one only if it has none | In the model, a lagging keeper's offer comes first, and the last listing dies out |
| **It takes the furthest mark that half of the present keepers cover** | Chosen. A disk that lacks that mark is old already |

That costs next to nothing while a node is up, and at most 30 small messages every 10 s for each that is down. The model passes for two to five keepers, in 52, 1,137, 80,161 and 1,468,235 states. Six did not end in a minute.

## Keepers that were never handed the mark

Handing on takes a minute, and meanwhile a keeper with no mark still counted. So old disks passed if most keepers changed within that minute: a timer stood in for an answer.
This overturns the first row above. A new keeper now abstains, but the node decides that, since its disk knows who its keepers were when it was last current.

| option | what became of it |
|---|---|
| Relieved keepers hand the mark on | Dropped on paper. After two changes in a row, the first keepers' stale marks race the second's |
| The node also asks the keepers that it remembers | Dropped on paper. A disk from before both changes never asks the keepers in between |
| A keeper counts only once a majority has handed it the mark | Dropped on paper. With two keepers, one new disk during a power cut would stop the cluster |
| No mark counts only for a disk that has never listed | Dropped on paper. A snapshot from before the first listing would still pass |
| **A blank keeper is swapped only after half of the keepers have been** | Chosen. Swapping it sooner would leave a mark that passes the next start |

A disk that too few keepers can speak for is old, and not unknown, since only an old one heals. The price is an operator's word for a whole zone that was down while nearly all its keepers changed at once.
We first asked for half in every case. But a zone and one disk in each other zone can be four keepers of six, which is within the tolerance, and a seed did that. So all that are not blank will do, if they are a third. With only one, a keeper that had merely been down would let an old disk pass.

The same fault had two more forms. A keeper that was relieved and later reinstated held a stale mark, so marks now lapse. And one lagging keeper's mark could be handed on, because later ones covered it, so the furthest is now taken.
The model replaces or reinstates every keeper, in 2.8 million states for three.

## Moves to another zone

Each voter holds its `Declared` until its own mark covers it. The first plan had the leader raise its voters' marks, which needed a new state in the handoff and the
right run for each vote. A held vote is only a slow message, so the protocol's proof does not change.

From the request at the leader until the transferee leads, in the simulator:

| zones | round trip to the target | unlisted | listed |
|--:|--:|--:|--:|
| 3 | 40 ms | 63 ms | 103 ms |
| 3 | 50 ms | 79 ms | 122 ms |
| 6 | 40 ms | 64 ms | 114 ms |
| 6 | 80 ms | 124 ms | 173 ms |

That is 0.6 to 1.25 round trips more, during which the old leader serves. `rush-hour` had 3.4 at p99 against a target of 3.5, so it will miss that.

Declaring while the snapshot travels would win back up to one round trip to the target, and the model allows it. It was [built later](early-declarations.md). The leader would need a gate that holds
the handoff until the transferee has caught up, and the intent would be live before its members had answered, which blocks elections if they vanish. So it suits only
small partitions whose new members were heard from a moment ago.
