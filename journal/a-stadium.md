# A stadium, and the tail of a full node

## The problem

`stadium` failed 1.5 million requests, `capacity` held a p99 of 15 ms only to 150,000 writes a second, and one run of it had stood still. We logged each turn's phases, and each thread's time on a core and waiting for one.
Those probes are in `730dfc6e`. *Small* runs below have nodes of two or three cores on a busy machine, a plain build and disks in memory. Each figure is one run.

## Why the stadium collapsed

Its host kept its leaders. Moves brought 830 a second, and it shed at most 128, and only once an input waited 3.5 ms. In a small run it still led 17,708 of 20,000 when it died.
We take the 68,000 handoffs a minute of the full run for leaders that were drawn back whenever that wait dipped, but did not trace them.

| change | why |
|---|---|
| A site whose nodes are all busy overflows at 875 µs, by up to 2,048 leaders a second | The thread is full at 700. Beyond that, a write loses more by waiting than by going to another site. |
| A saturated node sheds its busier leaders first, and has 256 handoffs under way | Each takes a quarter of a second there. With 64 it shed 250 a second. |
| A leader that has had no request from its own site goes back only to a site with room, and a 64th of the load at a time | All that were shed want to go back at once. Others follow as before, so no promise is narrowed. |
| Between nodes without room, a small difference must show in the count of leaders too | In a model, swings alone made 9,717 handoffs in ten minutes. |
| A batch keeps all but the entries of unsettled partitions | In a storm, one such entry had the whole batch taken apart, so that it left the wave and got a vote for each entry. |

We first meant to mark a shed leader with a flag. Any later handoff would have lost it.

| small, 20,000 partitions | writes a second | failed | write p99; after the death, ms | recovery p99, ms |
|---|--:|--:|---|--:|
| before | 40,000 | 203,282 | over 5,000; over 5,000 | 9,241 |
| the first row, at 1,050 µs, and a paced return | 30,000 | 0 | 36; 43 | 746 |
| all but the 256 handoffs, and cheaper writes | 40,000 | 0 | 57; 414 | 1,393 |

The last three changes were not measured alone. The second run struck a neighbour, since the lab chose the leader of partition 0. It now strikes the crowd's own host.

**The full scenario still misses.** With a guided build of `d80e4040` on a quiet machine, the three nodes led 15,700 to 17,200 each when the measuring began, and made no handoff from then until the death.

| | writes a second | p50; p99, ms | failed |
|---|--:|---|--:|
| the last 25 s of the arrival, which is not measured | behind at times | up to 561; 1,704 | 256,654 |
| all three hosts, 11 s | 99,986 | 13.8; 94. Its two spans of 5 s had 22 and 20 by the lab's progress lines | 0 |
| two hosts | about 93,000 | 216; over 5,000 | 74,205 |

- **The connections' thread is the limit.** It ran 88% of the time on three hosts, and a write with its read took 95 µs. Two hosts cannot carry that.
- **Shedding begins too late.** A node's wait counts only its own thread, which waves keep short. The host led 25,000 before it shed any. At 44 s it led about 100, so we think that it was found slow.

## The tail

A full node begins each turn as the last one ends. A write then meets about seven turns' lengths, and a call costs nearly as much in a long turn as in a short one. So any stall drains slowly.

| small, 160,000 a second unless said | without | with |
|---|---|---|
| **A sync that ends during the wave is taken in that turn.** It used to miss the turn's start, and held the next append up too. The median write's wait for it, ms | 2.1 | 1.2, and 0.8 to 1.0 with the next row |
| **Threads take stripes from one line,** in place of `rayon`'s halving. The wait at the join, µs a turn | 107 to 136 | 56 to 76 |
| **The connections' thread sends delayed frames.** The median write's replication, ms. This mends the measurement, and no real network gains | 8.0 | 6.2 |
| No naps while apart: p99, ms | 24 | 40. Dropped |
| The saver and the engine under `SCHED_BATCH`, with long slices: p99 at 140,000 | 41, 47, 31 | 31, 25, 68 |
| Those under `SCHED_IDLE` | | 26, 19, 28 |

`SCHED_IDLE` does best, but beside other programs the saver would get no time at all, and a thread cannot leave that class without privileges. Neither class ships.
The guided build had no waves in its profile, and now has. That was not measured alone. Waves still begin by a count of calls, and still cost CPU below the knee.

One sitting on 32 cores, in which the hypervisor took 7 to 25%, told us nothing. These are of the guided build, with the hypervisor under 0.2%. They include that day's cheaper writes.

| `capacity` at a fixed rate, disks in memory | p50; p99, ms | CPU a write, µs |
|---|---|--:|
| 150,000 for 10 s | 7.8; 10.2 | 36.8 |
| 200,000 for 30 s | 8.4; 13.1 | 34.4 |
| 250,000 for 10 s | 8.6; 13.9 | 29.3 |
| 300,000 for 6 s | 12.3; 245 | 29.4 |
| 450,000 for 3 s, all of which it took | 28; 766 | 20.0 |
| one core a node, offered 200,000: it took 187,000 | 59; 1,597 | 15.6 |

So four cores take at least 2.4 times what one does. In the run at 300,000, the first on that machine, blanking new segments of the log took 53% of a core, against 9% over the 30 s at 200,000.
We did not run that rate for longer, so we do not know whether it holds once the log has its size.

## The run that stood still

It did not recur in three small climbs with six overloads, nor in the full one. The simulator's spike and stall now also run with waves, and leave nothing stuck.

Its long dip does not. With waves, two of four seeds left 73 and 5 requests unanswered, and without them one of eight left 178. Nodes with a 41st of a core answer 2.5 s late either way,
which is [a known bug](bugs/calls-that-waited-unread.md#what-is-left).

## `dense`

Nothing was changed for it. A million partitions on eleven cores, for 110 s, failed 15 requests, all after the wipe. The slower restart took 17.3 s, and the repair had not ended after 38 s.
With 200,000, a restart took 4.1 s: 0.6 to open the disk, 2.0 to replay the filling's log, and 1.4 for the reports. The thread was idle for 40% of those, since both neighbours' pages come together and the next questions leave together.

## Beside etcd and NATS

NATS now runs in the lab, under etcd's load. A comparison in Go was the other choice, but its Edgeward client fills its cores before the nodes do. [The figures](../docs/reference/benchmarks.md#beside-etcd-and-nats) are one run.
