# A turn's calls on several threads

## The problem

With its connections on a second thread, a node's own thread is the limit. About two thirds of its time goes to single partitions, and much of that is
[waiting for memory](waiting-for-memory.md), which other cores can do at the same time. A node for each core [drowned in its obstacles](every-core.md).

## The design

There is still one shard and one log. Batches, votes, confirmations and requests wait for the turn's flush, and their calls are then made in one *wave*. The calls are sorted by
partition and cut into twelve *stripes* of equal length. A stripe borrows its partitions, and has an outbox, a log buffer and an overlay of the engine of its own.
The join takes those over, stripe by stripe. **A wave leaves the shard as if its stripes had run one after another**, and no stripe can write to anything shared.
So the simulator runs exactly what real threads do, and nothing stored or sent has changed.

| question | chosen | instead of |
|---|---|---|
| Who owns a partition? | Nobody. The table lends the entries at sorted indexes, with no `unsafe`. | Eight tables by hash. Those need batches that lie in one stripe, and are uneven under uneven load. |
| A record's number | A stripe counts on from the log's end. The join adds an offset to the partition, its trace, and any row that was saved after it. | An atomic counter, which makes the log depend on the threads' timing. |
| How many waves in a turn? | One, in which a partition takes its votes, entries and requests and is flushed. A checkpoint's saves are another. | Three. Each would wake the helpers, and fetch the partition again. |
| `Neighbours` | Shared, and copied by the rare stripe that adds to it. | Deferred changes. |
| Limits on memory, reads and moves | A stripe has a twelfth of what is free. It then leaves its other calls to the node's thread, which decides as before. | Refusing at a twelfth. |
| A call that does not fit | It is left too, with that partition's later calls: a stalled or damaged replica, a request for a follower. | |

A vote that has waited is admitted again, as those in the tallies always were. The helpers are a `rayon` pool that includes the node's thread. They exist only while the
connections are apart, and a turn of under 100 calls wakes none.

## What it gains

The gate was that the stripes run twice as fast on three threads. `write_cost`, 200 puts a turn, µs a put, two runs each, on idle cores of a busy host:

| eight stripes, no saves in waves | sum of the stripes | until the join | the whole turn |
|---|---|---|---|
| one thread | 11.7, 11.3 | 11.7, 11.3 | 16.3, 15.9 |
| three, split by `rayon` | 14.3, 14.5 | 6.3, 6.3 | 11.3, 11.4 |
| three, each beginning with stripes of its own | 14.8, 13.9 | 6.3, 5.9 | 11.5, 11.0 |
| three, claiming the next | 14.1, 14.8 | 5.9, 6.3 | 10.9, 11.5 |

That is 1.8 times, just short. The same work costs a quarter more across cores, and eight stripes on three threads allow only 2.67 times. Hence twelve.
We had guessed that keeping a stripe on one core would help. It did not, since 10,000 partitions fit no core's cache.

Three nodes of four cores, with `capacity`'s uneven puts at a fixed rate for 5 s, and disks in memory. A plain release build on a quiet machine, three rounds in turn:

| offered a second | with no waves: p99 in ms | µs a write | with waves: p99 | µs a write |
|---|---|---|---|---|
| 150,000 | 19.7, 19.2, 45.3 | 32 to 35 | 13.4, 18.1, 20.1 | 40 to 46 |
| 200,000 | 1,352, 1,958, 146 | 23 to 27 | 25.7, 34.6, 26.8 | 37 to 39 |
| 300,000 | it took 249,000, 262,000 and 228,000, and failed many | 19 to 21 | 49, 143, 82. In the second, 2,576 requests failed | 29 |

In one earlier run of the steps, the p99 stayed under 15 ms up to 148,000, and the most was 325,000 at 24.3 µs. **So 300,000 is taken, but not within 15 ms, and each write costs a quarter to a half more CPU.**
Part of that is the helpers, and part is that shorter turns share less.

With three cores a node on a busy host, in single runs of 6 s:

| offered a second | with no waves: p50 / p99 in ms; µs a write | with waves |
|---|---|---|
| 130,000, twice | 9.1 / 16.3; 31.8 and 9.3 / 17.7; 30.6 | 8.8 / 17.2; 35.5 and 8.8 / 16.5; 35.7 |
| 175,000 | 10.8 / 43; 26.2 | 10.5 / 23; 30.7 |
| the usual mix, 60,000 and as many reads | 11.1 / 139; 69 | 9.9 / 24; 80 |
| the same at 90,000 | it took 78,000 | it took 80,000 |

Below the knee, waves only cost CPU.

| tried | result |
|---|---|
| A wave only from 400 or 800 calls | At 130,000 that saves the extra CPU. At 175,000 the p99 was 47 and 62 ms, against 23. |
| Three threads on three cores | More at saturation (228,000 against 194,000), and a worse p99 below it (20 and 23 ms against 17). So one core is left to the connections. |
| Four locks for each of the allocator's sizes, or larger caches for each thread | At 300,000 the p99 was 60, 385 and 47 ms, or 35, 121 and 89. Neither stands out. |
| Look-ups in a loop of their own, and prefetching the requests that the join answers | The samples moved to another function. It gained under 1%, and was dropped. |

Saves in waves were not measured alone. They were 9% of the node's thread in `write_cost`.

## What is left

About a third of the work stays on the node's thread. No part of it is large: finding partitions by ID, removing requests and tickets, and waking other threads each take 2 to 4% of that thread.
Most of them wait for memory that the stripes have pushed out of the cache. Copying the stripes' records into the log takes under 1%, so the log's thread was not given that.

Writes were not made cheaper. In the stripes a quarter of the time is prefetching that stalls, and nothing else has a tenth. In `write_cost`, huge pages gave 18.5 and 19.1 µs against 21.5 and 21.7,
but [they are off for their pauses](one-disk-for-many-logs.md).

A node's thread that waits at a join does not count as running, so it could seem starved. It waits for one stripe at most, and a partition of over 1 MiB is saved on the node's thread itself.

## Checks

One seed in three makes waves. Two mistakes are planted: a vote that does not wait for its wave's records, and a vote that is not admitted again. Seeds catch the first.
The second needs a restart between a frame and its flush, and has a story. `--apart-threads` and `--restless-threads` make every turn a wave on real threads, in a short `chaos`, in the audit and in the tests of kills.
