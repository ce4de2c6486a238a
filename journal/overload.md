# Overload: refuse early, and take turns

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
wait in the stream's own lobby (`crates/server/src/frontend/lobby.rs`). Once that has stood for 150 ms,
which a burst or a pause does not, new calls are refused while its first has waited over 25 ms. Calls
for a partition that has a sixteenth of the lobby are refused from 10 ms.

| on a quiet machine, three runs | most completed | completed when offered twice that |
|---|---|---|
| before | 135,000, 196,000, 197,000 | 135,000, 138,000, 129,000 |
| after | 218,000, 212,000, 211,000 | 219,000, 214,000, 218,000 |

## What failed

- In `hot-partition`, 2,468 of about 50,000 requests to other partitions failed. We blamed the lobby,
  and gave them 150 ms while a hot partition is first in line. Then 2,492 failed, so that was not it.
  We now suspect that those of the flooding client queue behind its 360 MB/s in its own connection,
  where only the SDK could put them first. That is not built.
- We thought that a hot partition would be dear. It is the cheapest load there is, since its writes
  share everything: one core took 200,000 a second. The scenario needs values of 3 KB to overload it.
- Filling `big-data` took nodes with a 64 MiB cache to 1.4-1.85 GB. We blamed eviction, made it faster,
  and had requests refused while the cache is 192 MiB over. The peak was still 1.4 GB, with the cache at
  its size. A follower hears of a commit only with the next message, so each kept the last write of
  every quiet partition, unapplied, where no eviction reached it. A leader now tells its followers when
  it evicts, and the peak is 357 MiB.

## Checkpoints

Steps with a checkpoint in them had a p99 of 26 ms at 90,000 writes a second, in three runs of three. We
took that for the log's syncs waiting behind the engine's flushes, and cut those from 16 MiB to 4. The
same step then gave 12.6, 19.5 and 45.8 ms, with the flush window off as well. That settles nothing.
