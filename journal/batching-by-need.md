# Batching by need

This overturns the fixed window of [threads and wake-ups](threads-and-wake-ups.md), and the rests of
[one disk for 54 logs](one-disk-for-many-logs.md).
Since [leaders were packed](packing-leaders.md), the longest nap is 0.5 ms.

## The problem

Every node with more than 500 turns a second napped for 1 ms after each, and a pacer kept its syncs up to 3.4 ms apart. A zone with cores to
spare therefore answered a write in 9 ms, of which 4 ms is the network. But with no naps the city's 54 nodes crowd their machine, and the tail
grows. A flag chose between the two. The rate of requests cannot choose, because a node of `quiet-zone` has the same rate as a node of `peak`.

Cells are the p50 / p99 of `local` writes in ms, and then server CPU for a write in µs. Runs are on a 32-core virtual machine that ran nothing else,
unless a table says otherwise. Its host's other tenants move the city's p99 by 5 ms, so compare only within a table. "Packed" is `peak` with
`cluster.nodes_per_site=[1]`. The **floor** is a separate 400-line program with the city's processes, TLS, syncs and delays, and nothing else.

## First, a bug

If a sync ended during a nap, tokio found its worker notified and skipped `epoll`. The turn then ran on the disk's event alone, and the sockets
waited through a second nap. Every earlier experiment on windows and rests had this bug. A yield after each nap forces the poll. Three alternating
runs of 5 to 8 s each, beside a floor of 5.4 to 5.6 / 6.5 to 7.3:

| | `quiet-zone` | `peak` |
|---|---|---|
| with the bug | 8.9 / 12.0, 9.3 / 12.5, 9.2 / 12.3; 216 to 252 | 12.7 / 19.3, 12.3 / 17.9, 14.9 / 23.0; 345 to 358 |
| without it | 8.6 / 10.7, 8.8 / 11.1, 8.6 / 10.7; 263 to 296 | 12.3 / 19.3, 12.2 / 18.8, 15.9 / 23.8; 348 to 356 |
| naps by need | 5.7 / 6.8, 6.1 / 7.5, 5.7 / 6.8; 655 to 704 | 12.7 / 18.6, 13.9 / 22.4, 12.3 / 17.8; 359 to 373 |
| naps by need, and rests by need | 5.7 / 6.6, 5.9 / 7.0, 5.8 / 7.3; 667 to 684 | 12.7 / 19.2, 13.9 / 23.6, 12.4 / 19.8; 345 to 365 |

The fix shows in the quiet zone, and not in the city. The last two rows are explained below.

## The options

These are single runs of 6 to 8 s, from another sitting. The options were settings of one experimental build.

| | `quiet-zone` | packed | `peak` |
|---|---|---|---|
| no naps | 5.5 / 6.3; 726 | 7.9 / 14.7; 318 | 11.9 / 25.0; 426 (with the pacer) |
| 500 µs | | 8.1 / 12.8; 250 | 11.4 / 17.5; 427 |
| 1,000 µs | | | 11.9 / 16.9; 368 |
| in proportion to a turn's CPU time and its wait for a core | 7.3 / 8.8; 369 | 9.5 / 15.4; 185 | 15.0 / 25.2; 352 (the host was busy) |

**No fixed length wins everywhere.** The three want about 0, 500 and 1,000 µs.

**A nap in proportion to the turn** feeds itself. A longer nap makes the next turn larger and colder, which makes the next nap longer. It settled at about
300 µs in a quiet zone on one machine, and at 780 µs on another.

**A feedback loop** is what we kept. Every 50 ms the node reads from the kernel how long its thread ran, and how long it waited for a core. If it was
busy, its naps grow by 50 µs, up to 1 ms. Otherwise they shrink by as much. It is busy if it ran for over 60% of the time, or waited for over 100 µs a
turn. The wait is what tells the city from the quiet zone: it was 108 to 225 µs a turn in the one, and 20 to 61 µs in the other. The first table's runs used
50% and 80 µs, which drove the packed city to naps of 790 to 920 µs, longer than it wants. A limit of 1.5 ms gave the city 17.8 / 27.3 in one run.

**Rests by need** kept syncs apart by three times their queueing delay, which is the mean sync less the quickest. They saved the city about 10 µs of CPU
and no latency in the first table. Two earlier single runs with them had the best tail that we saw, 15.4 and 15.7 ms, but three alternating runs did not
bear that out. So the pacer is gone, and nothing replaces it: what piles up during one sync is the next batch.

## The result

`c5d37ef`, which has the fixed window without the bug, alternated with `1a820e7` three times. In the same sitting the floor gave 5.4 to 5.5 / 6.4 to 7.3 for the
city with one leading node a site, and 4.6 to 4.7 / 5.2 to 5.3 for the quiet zone.

| | the fixed window and the pacer | naps by need |
|---|---|---|
| `quiet-zone`, 10 s | 8.4 / 10.4, 8.3 / 10.2, 8.4 / 10.2; 251 to 263 | 5.6 / 7.1, 5.3 / 6.3, 5.5 / 6.8; 688 to 731 |
| packed, 8 s | 9.5 / 13.9, 9.5 / 13.4, 9.5 / 12.9; 161 to 165 | 7.8 / 11.9, 7.6 / 11.2, 8.0 / 12.2; 259 to 260 |
| `peak`, 15 s | 13.6 / 22.7, 11.7 / 17.8, 12.0 / 17.5; 371 to 377 | 14.7 / 24.7, 11.6 / 16.6, 12.3 / 18.9; 379 to 383 |

The quiet zone meets its p99 of 8 ms in every run, and misses its p50 of 5.5 ms in one. **`peak` gained nothing, and still misses its targets.** Its
54 busy nodes drive the naps to their limit, which is the old window. The packed row shows what leading from fewer nodes may give.

## What it costs

A node with spare CPU now spends it. In the quiet zone a write costs over twice the CPU that it did, and three times the syncs. Most of that is the
kernel waking threads: the floor itself takes 522 µs there, on a machine where Edgeward took 584. The cost falls by itself as the load grows.

The two thresholds are guesses from two kinds of virtual machine. A kernel without `/proc/thread-self/schedstat` gets no naps.

## On three machines

Each had 8 cores, and was 1.2 to 1.6 ms from the next at p50 and 1.8 to 3.0 ms at p99. A bare sync took 0.11 to 0.17 ms, and 0.23 to 0.35 at p99. Clients
were delayed by 2 ms, and nodes only by the real network. Three runs of `quiet-zone` for 20 s gave 4.0 / 7.5, 3.9 / 6.0 and 3.8 / 5.9, at 573 to 615 µs.
