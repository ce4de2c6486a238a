# Tuned TCP, or QUIC, when packets are lost

**Problem.** With 1% of packets lost, a `local` write's p99 must stay under 30 ms. A write crosses four links, and Linux waits at
least 200 ms before it resends a packet that has no others behind it. Dropping *frames*, as the lab does, cannot show this.

**Options.** All were built (commit 069f250, removed in the next; `EDGEWARD_TRIAL` chose among them).
- *Plain TCP*, with only `TCP_NODELAY`.
- *Tuned TCP*: each socket's least retransmission timeout and longest delayed acknowledgement are 5 ms. It needs Linux 6.15.
- *Hedging*: when a client's stream stalls, its calls are also sent through another node.
- *QUIC* (quinn) between nodes, with acknowledgements delayed by 2 ms at most: as one stream, and with a stream for each write to the
  connection, so that a loss holds up nothing else. Clients stay on tuned TCP with hedging.

**How it was measured.** `scripts/real-loss --duration 15s`: three nodes at the city's load per node (2,778 writes/s, as many reads),
in a network namespace whose loopback drops 1% of packets, clients' too. The MTU is 1,500 and segmentation offload is off, or 64 KiB
would be lost as one; the firewall's counters showed 1.0% dropped and none oversized. The machine's load average was about 150 on 32
cores, so each round's seven variants ran *at the same moment*, at raised priority, with their disks in memory. Compare within a
column. All 42 runs passed the history checks. Cells are **write p99 / p99.9 in ms / server CPU per write in µs**.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| no loss, for scale | 16.5 / 34 / 272 | 15.4 / 21 / 301 | 17.5 / 22 / 288 |
| plain TCP | 268 / 432 / 277 | 184 / 228 / 307 | 283 / 422 / 296 |
| tuned TCP | 17.8 / 38 / 293 | 17.5 / 31 / 308 | 17.8 / 24 / 293 |
| **tuned TCP with hedging** | 17.2 / 37 / 278 | 23.6 / 41 / 324 | 18.3 / 43 / 299 |
| the same, but clients' sockets untuned | 82 / 214 / 294 | 33 / 196 / 319 | 34 / 215 / 299 |
| QUIC, one stream | 19.6 / 37 / 338 | 20.0 / 33 / 360 | 19.6 / 29 / 347 |
| QUIC, a stream for each write | 22.5 / 35 / 351 | 20.4 / 40 / 386 | 30.0 / 49 / 367 |

Three more rounds, on a machine busier still, asked what helps where TCP cannot be tuned:

| | round 4 | round 5 | round 6 |
|---|---|---|---|
| no loss, for scale | 35.6 / 52 / 282 | 24.6 / 55 / 296 | 18.8 / 33 / 310 |
| tuned TCP | 26.2 / 36 / 289 | 18.8 / 26 / 313 | 25.7 / 61 / 292 |
| **tuned TCP with hedging** | 25.0 / 44 / 281 | 23.7 / 37 / 312 | 21.8 / 36 / 308 |
| QUIC, one stream | 26.8 / 55 / 328 | 26.6 / 94 / 347 | 28.7 / 44 / 345 |
| clients' sockets untuned, no hedging | 153 / 221 / 291 | 201 / 281 / 299 | 172 / 291 / 312 |
| nothing tuned, hedging | 120 / 227 / 290 | 173 / 261 / 294 | 196 / 274 / 309 |
| nothing tuned, hedging, QUIC between nodes | 332 / 502 / 330 | 176 / 291 / 341 | 184 / 285 / 347 |

**Choice.** Tuned TCP. It brings the p99 from over 180 ms to within the noise of no loss at all, for no CPU. QUIC as one stream was
slower at p99 in five rounds of six, and cost 11% to 22% more CPU. Nor does it rescue an old kernel.

**Wrong guesses.**
- We looked at the wrong link. Between nodes a quorum already hides one lost packet, since the other follower answers. The client's
  link has no such twin, and the SDKs' own sockets were *not* tuned: only the lab's were, so the lab flattered them. The Rust and Go SDKs
  now tune theirs, and a node warns if its kernel cannot. Other gRPC clients get the "untuned, no hedging" row.
- We expected independent streams to be QUIC's advantage. They were its slower form in every round. We did not find out why; frames
  that overtake each other leave holes in followers' logs, which may be it.
- We expected hedging to add to the tuning. It does not: three rounds each way at p99, and a worse p99.9 in four. It stays for clients
  that cannot tune their sockets, where it gave 33 to 82 ms against 153 to 201 (in different rounds).

**What this does not show.** Delay is added above the socket, so both transports saw loopback's round trip, and resent about 2 ms sooner
than they would in a zone. Losses were independent, never in bursts. The kernel's TCP used BBR, and quinn its default, Cubic. Long links,
where a stalled stream costs a long round trip, were not in the test; nor was QUIC for clients. And the noise here is as large as the
distance to the aim of 15 ms, which only a quiet machine can judge.
