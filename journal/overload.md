# Overload: refuse early, and take turns

[One flow control](flow-control.md) has since replaced most of these mechanisms.

## The problem

Offered more than it could take, the first version did not level off. It collapsed. At 200,000
writes a second on a crowded machine it completed 26,000, held 18,262 elections in ten seconds, and
forwarded each request 1.7 times.

Every queue was bounded, but by memory and not by time. A node let in 48,000 requests, which is half a
second of work, and one turn could take a thousand reads' worth of frames. Timeouts are 60 ms for a
resend and 140 ms for a peer. So a busy node looked dead, and what followed made it busier.

## The options

| option | verdict |
|---|---|
| A smaller limit on unanswered requests | Not built. It would count those that wait for a far zone or an election, which cost nothing. |
| Stop reading, and let flow control hold clients back | Not built. The queue moves to the client, where requests grow too old to be of use, and pings wait behind them. |
| Bound the wait for the node's thread, stream by stream | Chosen. |

A turn now takes at most 8,192 parcels and 1,024 requests, and parcels first, since they are work that
has been paid for. A stream may have 512 requests in the node's queue, so streams take turns. The rest
wait in the stream's own admission queue (`frontend/stream/admission.rs`). Once that has stood for 150 ms,
which a burst or a pause does not, new calls are refused while those ahead have waited over 25 ms.

| on a quiet machine, three runs | most completed | completed when offered twice that |
|---|---|---|
| before | 135,000, 196,000, 197,000 | 135,000, 138,000, 129,000 |
| after | 218,000, 212,000, 211,000 | 219,000, 214,000, 218,000 |

## What failed

- In `hot-partition`, 2,468 of about 50,000 requests to other partitions failed. We blamed the admission queue,
  and gave them 150 ms while a hot partition is first in line. Then 2,492 failed, so that was not it.
  We now suspect that those of the flooding client queue behind its 360 MB/s in its own connection,
  where only the SDK could put them first. That was right: see below.
- We thought that a hot partition would be dear. It is the cheapest load there is, since its writes
  share everything: one core took 200,000 a second. The scenario needs values of 3 KB to overload it.
- Filling `big-data` took nodes with a 64 MiB cache to 1.4-1.85 GB. We blamed eviction, made it faster,
  and had requests refused while the cache is 192 MiB over. The peak was still 1.4 GB, with the cache at
  its size. A follower hears of a commit only with the next message, so each kept the last write of
  every quiet partition, unapplied, where no eviction reached it. A leader now tells its followers when
  it evicts, and the peak is 357 MiB.

## Fairness

That left 5% of the other partitions' requests failing in `hot-partition`, and a p99 of 223 ms for the other clients
in `greedy-client`. Each cause showed only once the one before was gone.

| cause | remedy |
|---|---|
| The SDK had one queue of 64 MiB to a node, and refused everybody when it was full. The admission queue was one queue too, and told partitions apart by 256 bins, so one in 256 shared the flood's fate. | In both, partitions take turns (`crates/turns`), and a call is refused only behind its own long line, or a crowd. |
| The flood spent all of the client's retries. | Half of the budget is kept for partitions that have had little of it. |
| Nearly every call of the flood was sent, decrypted and decoded, only to be refused. | After a final refusal, the SDK fails that partition's calls itself for 20 ms. |
| Credit was given back as the node took a request, so megabytes queued for the log. | A stream has 512 KiB between its admission queue and the sync. |
| A leader commits without its slower follower, and ran far ahead of one that was checkpointing. Partitions led *there* had a p99 of 93 to 244 ms. | That room is held while a near follower is over 10 ms late, but for 40 ms at most, so a slow one leaves a stream 10 MB/s. |
| A stream's task kept the thread for megabytes of calls, and nothing can overtake a full HTTP/2 window. | It yields after 256 calls, and the window is 1 MiB, not 4. A far client uploads more slowly for it. |
| The saver and the compactor had as much of a node's one core as the node. | They run at nice 5. |

| single runs on a crowded machine | `hot-partition`: failed | p99, ms | `greedy-client`: p99, ms | writes a second |
|---|---|---|---|---|
| before | 3,206 | infinite | 220 | 72,000 |
| turns, retries, and bytes held until the sync | 0 | 860 | 223 | 31,000 |
| the SDK fails a flood itself | 0 | 144, 211, 249 | 121, 197, 487 | 43,000 to 62,000 |
| waiting for late followers | 0 | 272 | 92 | 38,000 |
| yielding | 169 | 758 | 64 | 55,000 |
| nice 5 | 5 | 319 | 53 | 54,000 |
| the smaller window, and short lines are never refused | 0, 987 | 344, 3,703 | 70, 174 | 43,000, 38,000 |
| the flood on its own agenda; disks in memory | 0 | 55 | 77 | 51,000 |
| the same at `e0c7614`, twice | 0, 0 | 42, 49.9 | 34, 48 | 69,000, 45,000 |

In the second of those, a refusal took 1.5 and 1.7 s at p99, over the target of 1 s, nearly all of it the lab's own lateness.
On the shared real disk, one more run of each had no failed request, and p99s of 55 and 1,004 ms. The latter had 2,188 elections, whose cause we did not find.
With 50,000 small writes a second to one partition, which is no overload, a run with a pause of about 200 ms refused 1.2% of them, where the old queues refused none.

The noise is larger than most of these steps. In the runs with failures all three nodes stood still together, for 0.3 to 3 s, most likely
for a disk that others were using. The flood gets less through than it did, which is the price of short queues.

Much of `hot-partition`'s tail was the lab's own. The flooding thread fell up to 800 ms behind, and its client's other
requests waited in the same agenda. They now have one of their own, and still share the client, its queues and its connection.
With less than about two cores for the whole run, requests of the flood went unanswered, before these changes and after the first of them.

## Checkpoints

Steps with a checkpoint in them had a p99 of 26 ms at 90,000 writes a second, in three runs of three. We
took that for the log's syncs waiting behind the engine's flushes, and cut those from 16 MiB to 4. The
same step then gave 12.6, 19.5 and 45.8 ms, with the flush window off as well. That settles nothing.
