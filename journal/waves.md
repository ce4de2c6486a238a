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

## Checks

One seed in three makes waves. Two mistakes are planted: a vote that does not wait for its wave's records, and a vote that is not admitted again. Seeds catch the first.
The second needs a restart between a frame and its flush, and has a story. `--apart-threads` and `--restless-threads` make every turn a wave on real threads, in a short `chaos`, in the audit and in the tests of kills.
