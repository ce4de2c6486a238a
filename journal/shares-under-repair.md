# What clients keep while a lost disk is replaced

## The problem

[Ranks of work](ranks-of-work.md) left two gaps. A starved node that was repairing refused every request. And a node with a core of its own served its clients, but with a p99 of hundreds of milliseconds.

## A ration on a starved node

[The first ration](pressure.md) lost partitions, and changed four things at once. This one changes one: two small reads or writes a second, and only if the node knows of a leader that is up. So it starts no election, search or move.
Routine work still begins nothing there.

`chaos` ran 28 times at once, for 240 s, each on one of 32 cores, from release builds. Each row has the seeds 11, 12, 13, 2557902121, 576050248, 7005 and 91001. *Left* counts the replicas that still named a lost disk 30 s after it went, over all of a run's disks.

| code | left | sum | finished, with none unavailable | writes a second in those |
|---|---|--:|--:|---|
| `871cc16f` | 206, 11, 6, 71, 226, 777, 2,529 | 3,826 | 7 | 61 to 97 |
| with the grant and the ranks | 212, 109, 326, 3,491, 1,900, 255, 5,426 | 11,719 | 3 | 100 to 126 |
| and a larger grant while starved | 3,020, 0, 320, 5,945, 90, 873, 1,546 | 11,794 | 3 | 92 to 131 |
| and the ration | 90, 563, 1, 2,542, 386, 1,146, 3,398 | 8,126 | 1 | 138 |

Our time limit ended the other 14 runs while they checked their histories, so **they have no verdict**. None of them had a match that refused. The ration shows no cost. But **repairs are slower than on `871cc16f` in most pairs**, and that is not traced.

Builds without link-time optimisation ran on a busy machine. They are slow enough to lose partitions, whatever the code:

| seed | partitions left unavailable by `871cc16f` | by the code since, at several stages |
|---|---|---|
| 576050248 | 224, 594 | 2,810; 99, 758; 0, 0; 0; 1,705 |
| 91001 | 0 | 1,228; 0 |
| 7005; 12 | not run | 0; 0 |

The 1,228 only missed the lab's minute after the faults, and were all read back. So these runs show neither more nor fewer lost quorums.

**Our wrong guess** was the grant. One such build lost 2,810 where the optimised `871cc16f` lost none, and a starved node's sync waits measure its CPU. So we granted each sender 16 MiB/s there. That gained nothing, and is not merged.
In the one slow spell that we probed, most of the waiting replicas were `regional`, had no leader, and abstained for want of reports.

## A longer quantum on a starved node

The story of a zone with one turn a second lost 14 partitions of 1,500 once this work and others' had met. It had been at the edge. Partitions lost, by the time between turns:

| | 1,000 ms | 1,050 | 1,100 | 1,200 |
|---|--:|--:|--:|--:|
| a quantum of at most 300 ms | 14 | 30 | 17 | 41 |
| half as much again for the backlog, or twice as many handoffs | 14 | 30 | 17 | 41 |
| twice the share for placement | 0 | 25 | 17 | 41 |
| twice the share for elections | 0 | 0 | 2 | 30 |
| **at most 400 ms** | 0 | 0 | 6 | 6 |

With work in every class, repairs can now take 1.5 s of a turn, where the longest margin is 2 s. `chaos` has not run with that.

## Short turns on a node that has a core

A quantum was as long as the time between two quanta. A repair's own messages fill that time, so turns grew until they met the limit. Three nodes with 100,000 partitions had eight cores, and one was wiped beside 1,000 other writes a second. Each row is one run.

| | other writes' p50, p99, ms | refill, s |
|---|---|--:|
| before | 18, 342 | 10.6 |
| a quarter of that time, and at least 250 µs | 9, 308 | 11.0 |
| that, and 96 handoffs at once for 256 | 8, 171 | 10.0 |
| **an eighth of that time** | 8, 51 | 10.5 |
| idle elections spread over 7.5 s, alone | 19, 145 | 14.2 |
| those, and 48 handoffs at once | 25, 180 | 11.1 |
| those, and every quantum at most 1 ms; 500 µs; 250 µs | 13, 51; 9, 144; 7, 17 | 19.5; 14.7; 19.5 |

Fewer handoffs do nothing by themselves, and would slow repairs across zones. A fixed quantum would leave repairs nothing under a heavy load, so we chose the eighth. It has not been measured together with the spread elections, so the target of 30 ms is not shown.

With a million partitions, **no other write failed** in the 45 s that we watched, where 57% had. Their p99 in each 15 s was 769, 343 and 39 ms. The new disk had half of its replicas by then.

## What is left

- `dense` ran once, with its three nodes and its load on three shared cores. It failed 17 requests after the kill, 12,700 around the restart and about 400,000 after the wipe, where the nodes had too little CPU and put repairs first. 29,651 partitions then missed the lab's minute. It has not run with a core for each node.
- `Strain`, `is_recovering`, `Tactics` and placement's `is_short_of_cpu` still read the pressure in their own ways.
