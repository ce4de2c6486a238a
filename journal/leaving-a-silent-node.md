# How a client leaves a silent node

**The problem.** Writes must flow again 300 ms after a node goes silent, with no reset to say so. But
a healthy call can take longer than that: a visitor's `regional` write crosses zones twice.

| option | verdict |
|---|---|
| a timeout on each call | Short enough for the target, it fires on every far call. The client cannot know which are far. |
| a steady heartbeat on each stream | Every 40 ms, from 10 clients to 40 nodes a zone, is 10,000 wake-ups a second while nothing is wrong. |
| HTTP/2's own pings | Answered by the transport, so they cannot say "I am stopping", and many gRPC libraries hide them. |
| **a ping in the stream, when it has gone quiet with calls waiting** | Chosen. |

Any reply is a sign of life, so a busy stream is never pinged: 1.08 million calls took one ping, the
first. A ping that is 120 ms overdue sends the node's calls elsewhere under the same IDs. The
connection is kept for 2 s more, so a node that was only paused is back at once. Time during which the
client's own ticks were late is not counted, or a starved client would blame every node together.

**Hedging.** A lost packet holds up the whole stream, so the hedge is by stream too: when a ping is
about 5 ms overdue, the waiting calls also go through a second node. A budget of a tenth of successes
keeps this from feeding an overload. Moves are never hedged, since a second copy could overtake a later move.

We ran the lab with and without it, alternately: 3 zones of 3 nodes, 1,500 writes/s, 8 s, seeds 1 to 3.

| | with hedging | without |
|---|---|---|
| 1% loss: `local_write_p99_ms` | 69, 23, 49 | 133, 30, 50 |
| 1% loss: `local_write_p999_ms` | 101, 46, 211 | 172, 55, 116 |
| a silent node: `recovery_p99_ms` | 317, 264, 303 | 253, 261, 274 |

The machine's load average was 100 to 125 on 32 cores, so **these decide little**. Hedging was never
worse at p99 under loss. We had guessed that it would also shorten recovery, and it did not: the
election sets that time, not the client, and the hedged runs were the slower ones, for no reason that
we found. It stays because the lab's losses cost 7 ms, as on tuned TCP, while the SDK's own sockets were
then not tuned and would lose 200 ms. It was [measured again with real loss](tcp-or-quic.md).

**Quiet streams.** A player who watched one quiet partition of three nodes cost 18 packets a second, or 4.7 MB an hour. We took that for a fault of
the TypeScript SDK, but Rust's measured the same: it is the 200 ms ping, which all four share. Servers keep it. TypeScript and C# now wait longer as the gaps between batches grow.

| the wait before a ping is twice | packets a second, from the 4th second to the 24th |
|---|--:|
| the last gap between any bytes, up to 3 s | 18.2, since a socket reports bytes just before their message |
| the last gap between batches, up to 3 s | 2.9, since a progress mark soon after a pong began it all again |
| **the longest recent gap, up to 5 s** | 1.9, three times. Progress marks then stand in for pings |

Those are of TypeScript. A stream with nothing on it goes up to 16 s. The price is that a quiet watch leaves a silent node after up to 5.1 s, and not 0.3. Any call brings the short wait back at once.
