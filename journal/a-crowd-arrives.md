# A crowd arrives, and the connections' thread is full

## The problem

[`stadium`](a-stadium.md) failed 256,654 requests as its crowd arrived. We printed each node's leaders, waits and threads every few seconds. There were three causes.

1. **Shedding lagged.** A quota closes an eighth of a gap in a second. That is about 400 leaders, and 830 arrive. So the host kept up only once it was saturated, where handoffs are slowest.
2. **Nothing measured the connections' thread.** It could be full while the node's was not. The node then shed nothing and kept its window open, and calls piled up unread.
3. **That one thread did too much.** With the usual mix, four fifths of its work is for clients.

## Shedding

A node that overflows now also passes on a third or more of the number of leaders that have just arrived. *Soundings* time a task that does nothing on each of the connections' runtimes, and half of that counts as a wait for the node's thread.

These are small runs of a plain build: 21,000 partitions arrive in 25 s at nodes of three cores, up to 72,000 writes and as many reads a second. Disks are in memory in every run here.

| | failed | worst p99 of 5 s, ms | steal, % |
|---|--:|--:|--:|
| before | 173,448 | 1,704 | 5.0 |
| soundings count in the load | 33,840 | 1,557 | 1.6 |
| arrivals are passed on | 0 | 918 | 7.1 |
| **both** | 0 | 81 | 0.7 |
| both, and no storm holds relief up. Dropped | 0; 0 | 93; 98 | 0.3; 0.5 |

The second row's gain may be the steal's. Soundings also count in the lateness and the window, which was not measured alone.
That could explain [the request that got no answer](runs/a-disk-for-each-site.md#capacity): twelve open windows hold most of a second of that thread's work, and no timeout allowed for it. We did not reproduce it.

## A thread for servers' connections

While the node is apart and has four cores, servers' connections move to an *annex*, and move back when it rejoins. Two hosts of four cores, with 10,000 partitions and the usual mix, in a plain build. Each cell has two runs, and each run two spans of 5 s.

| p99, ms | 80,000 writes a second | 110,000 | a node's cores at 110,000 |
|---|---|---|--:|
| no annex | 25, 21; 28, 31 | 75, 87; 77, 87 | 2.6 |
| **one thread** | 20, 19; 21, 31 | 35, 60; 57, 54 | 2.75 |
| two that steal from each other | | 48, 41; 758, 69, with 8,009 failed | 2.8 |

On three cores it gained nothing. We had guessed that it would end `stadium`'s failures after the death. It only moved the limit back to the node's thread.

## The full scenarios

One run each of a guided build on 32 AMD EPYC cores, with under 0.7% steal. We first filled 32 GB of the machine's memory once, since a new virtual machine's first touch of a page is slow.

| `capacity` at a fixed rate | p50; p99, ms | CPU a write, µs |
|---|---|--:|
| 250,000 for 30 s | 8.5; 13.1 | 29.3 |
| 300,000 for 30 s | 10.2; 19.2 | 27.9 |

Offered too much for 15 s, four cores a node took 434,000 to 446,000 and one took 160,000 to 162,000, which is 2.7 times. But one core once took 187,000, in a shorter run, and we did not trace the difference.

**At 300,000 there is no one stall.** The p99 of each 5 s is 15 to 19 ms, and every wait for a thread is two or three times its median. The node's thread runs 85% of the time and waits at joins for most of the rest, while over a core is idle.
Plain builds had p99s of 63 ms at 5% steal, and failed 71,261 requests at 2% with no annex. Each write wakes about ten threads, so a host that wakes idle cores late decides the figure.

| `stadium`, up to 10 s after the death | failed on arrival | failed after the death |
|---|--:|--:|
| plain, before | 698,027 | 181,511 |
| plain, with these changes, at 3.9% steal | 518,253 | 264,781 |
| guided, [before](a-stadium.md), a shorter run on another day | 256,654 | 74,205 |
| guided, with these changes | 36,908 | 179,125 |

**The death costs no less, and may cost more.** The host led 20,600 when it died, where it had led about 16,000, since a saturated node keeps its quiet leaders. Two hosts then took 87,000 writes a second. Three had a p99 of 26 and 47 ms in their last two spans.

## What did not help the node's thread

In a profile of the arrival, half of that thread's time is in waves and a ninth in lone calls. Nothing else has a tenth. We had guessed that handoffs' messages cut the waves into pieces, but most of those wait in the backlog until after the wave.

| two hosts at 110,000, as above | p99, ms |
|---|---|
| as it ships | 46, 48; 44, 34 |
| stripes that get shorter, so that the last ends soon | 46, 41; 55, 164 |
| the node's thread spins at the join for up to 200 µs | 37, 50; 71, 64 |
| helpers wake before the calls are sorted | 40, 24; 36, 35 |

All three together left the p99 at 300,000 as it was, for 3% more CPU, and took 483,000 when offered too much, in one run. The third is worth more runs. Huge pages saved 2 to 7% of the CPU.
What is left is to overlap a wave with the next turn's input, so that the helpers do not idle through the node's own part.

## The start

A node of 400,000 replicas served after 7.8 s: 1.0 to open the disk, 4.0 to load and replay, and 2.8 for the reports. Reading and decoding the log took more of the replay than applying it. A second thread now reads the next piece meanwhile.

| 200,000 replicas and 950,000 records, four cores | until it is replayed, s | most memory, MB |
|---|---|--:|
| before | 2.73, 2.69, 2.65 | 362 |
| **read ahead** | 2.19, 2.22, 2.12 | 370 |
| and buffers that the allocator need not zero. Dropped | 2.13, 2.14, 2.17 | 370 |

Page faults in those buffers were a quarter of the profile, and we blamed the zeroing wrongly. `dense` failed no request with 400,000 partitions, before these changes. Both runs with a million outlasted our time limits of 200 and 240 s, so its 15 failures are not traced.

The run of `capacity` that stood still did not recur in one more climb, or in three overloads of 15 s.
