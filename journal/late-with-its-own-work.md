# A node that is late with its own work is not starved

## The problem

With a million replicas on each of three nodes, a wiped disk failed 57% of other writes. The survivors had cores, but their repairs made their turns long. A turn over 80 ms counts as a pause,
and a node that pauses again and again [puts repairs first](bugs/repairs-first.md), so it refused its clients. By reading, it then stays that way: repairs get a quantum of 300 ms instead of 40, which makes the next turn longer still.

## The options

| option | verdict |
|---|---|
| A ration for clients on every node that repairs | [Lost partitions](pressure.md) in `chaos`, where the core really is too small |
| Take the scheduler's own time off each pause | Not built. Its stopwatch runs on while the thread waits for a core, so that would excuse starved nodes too |
| **Ask the kernel for how long the thread ran** | Chosen. The driver reads that every 50 ms already |

The node keeps the running share of the stretches that lasted 100 ms or more, with a half-life of a second. Over a half, its pauses are no reason to put repairs first. Shorter stretches are left out,
so that the first late turns decide at once. Timeouts still grow with every pause, and a node among many starved peers still gives way. With no account from the kernel, nothing changes.

## Results

Three nodes and their client shared four cores, with 300,000 partitions, disks in memory and a dev build. The machine was busy. One disk was wiped beside 1,000 other writes a second, and we watched for 46 s.
The runs are in the order 1, 2, 3, 4.

| run | code | failed, of about 45,000 | p99 of the rest in each 15 s, ms | replicas still short |
|---|---|--:|---|--:|
| 1 | before | 13,661 | 2,629; 4,428; 3,705 | 118,818 |
| 4 | before | 22,584 | 1,227; 2,496; 4,447 | 141,040 |
| 2 | after | **0** | 693; 314; 66 | 0 |
| 3 | after | **0** | 947; 422; 141 | 207,639 |

So the failures are gone, and these runs do not say whether the repair is faster or slower.

`chaos` on one core, with seed 7005 for 240 s in a dev build, left no partition unavailable before or after, in one run each. One run proves little, so we also logged the share.
**In 9,574 late stretches it never passed 0.11.** The rule changed no decision there.

## What is left

- The p99 is far over the 30 ms that we want. Repairs of a lost disk still never give way to clients, and 100,000 idle partitions elect at once.
- We did not run a million partitions, or a release build, so the known issue stays.
- A thread that has less than half a core, as beside a busy engine on a small machine, still refuses.
