# A chosen decider, contention, and the time of a swap

## The problem

[Lines](lines.md) let a shop sell under any name, but a shop that decides is about three times as quick, and only its name could arrange that.
A call that ran out of time behind other trades was told that its partition had no leader.

## Choosing the decider

| option | why, or why not |
|---|---|
| The first part decides | That was the first rule of trades. A repeat with its parts in another order applied twice |
| The usual decider prepares before all others, as for a confined keyspace | One more commit in series, on the very path that was to be quick |
| **The choice is part of the fingerprint** | Every other part is [marked](one-id-one-change.md) before a decision. So of two calls that choose differently, each finds the other in its own decider. Both may be refused |

The decider's name must still last longest. It need not be the most durable, since a `local` shop with `regional` buyers was the case to serve. Its dark zone then blocks the keys of the buyers that were under way.

Three nodes on eight quiet cores, disks in memory, 2 ms between nodes, a closed loop for 3 s. One run each, of a release build. None failed.

| buyers | sales a second at `a-shop`, which decides by its name | chosen | at `shop`, in a line |
|--:|--:|--:|--:|
| 150 | 6,831 | 8,105 | 4,218 |
| 500 | 12,864 | 14,644 | 5,234 |
| 1,000 | 14,732 | 15,651 | 4,933 |

In each of the three, 500 buyers of a stock of 3,000 got exactly 3,000. A line is bound by its leader's thread, of which about a quarter seems to go in passes over all the holds at each step.
A running sum for each counter would spare most of those. It was not built.

## Contention

A leader notes which requests wait for holds, and a coordinator which calls have lost. At their deadlines those fail as `contended`. Holds that are stuck across two reviews
point to an outage, so what waits for them is still `unavailable`.

## The time of a swap

`trades` with nine nodes in three zones, 8,000 writes a second and disks in memory, on twelve quiet cores, once:

| ms | p50 | p99 | target |
|---|--:|--:|--:|
| a write | 6.5 | 10.4 | |
| a swap in a zone | 19.3 | 33.3 | 26.1 |
| between zones, over two round trips | | 32.8 | 30 |

A swap is a read and three commits in series, so 2.5 writes needs two commits. [The order of versions](trades.md#the-order-of-versions) rules that out.

## Two changes that were not taken

Both were timed only together, in builds with checks, on a machine whose load was over 100. That could not tell them apart.

| commit | change |
|---|---|
| `65b2dbcc` | A trade that several parts turn away joins no line, and asks them again in the same attempt. Its own story fails: 197 of 200 trades end in time |
| `060a364a` | The parts prepare during the read of the decider, if the coordinator has a replica of it whose members are all up. That should save a `regional` swap one of its four round trips |

| open calls, each adding to 4 of 200 partitions | trades a second before | with both |
|--:|---|---|
| 1 | 7, 13, 49, 51 | 11, 19, 60, 64 |
| 200 | 177 | 206 |
| 1,000 | 40 | 58 |
| 3,000 | 0, 0.5 | 0, 0 |

With 3,000 calls, release builds of `871cc16f` made 5.4 and 28 a second, and those with lines under 1. We guess that lines are the cause, and the first change did not show it.
