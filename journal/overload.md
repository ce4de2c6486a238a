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
| after | 219,000, 214,000, 218,000 | the same: those were the most |

## What failed

- A hot partition's neighbours on the *same stream* were refused too, because the wait that it caused
  passed 25 ms: 2,468 failed in `hot-partition`. They now have 150 ms while the hot partition is first
  in line. That cannot help those that queue behind it in the client's own socket.
- We thought that a hot partition would be dear. It is the cheapest load there is, since its writes
  share everything: one core took 200,000 a second. The scenario needs values of 3 KB to overload it.
- The cache had no back pressure. Eviction waits while the engine is 64 MiB behind, and requests were
  refused only once it was 512 MiB behind, which it therefore never was. Filling `big-data` took nodes
  with a 64 MiB cache to 1.4-1.85 GB. Requests are now refused while the cache is 192 MiB over.
