# One batched stream under the SDK

**The problem.** The budget for a whole write is 25 µs of server CPU, and load generators share
their cores with the servers. gRPC's usual shape, one HTTP/2 stream for each call, could use up half.

**What we measured.** The real frontend in front of a node that answers at once, on one thread, and a
client on another; loopback, no TLS, 200 B puts with request IDs, a closed loop of the given depth.
CPU is each thread's own, in µs a call. One 2 s run each, on a machine with a load average of 30, so
the first column, which is all wake-ups, is very noisy (the first cell gave 51 / 70 on a rerun).

| client / server | 1 in flight | 32 | 1,000 |
|---|---|---|---|
| SDK, `start` with a callback | 30 / 30 | 2.3 / 2.4 | 0.9 / 1.2 |
| SDK, a task awaiting each call | 57 / 53 | 3.5 / 2.7 | 2.1 / 1.2 |
| tonic's streaming client, bare: no retries, deadlines or routing | 36 / 40 | 1.9 / 2.2 | 0.7 / 1.6 |
| unary calls | 99 / 99 | 11 / 15 | 11 / 13 |

**Choice.** The SDK sends everything on one stream to each node, watches included. Unary calls stay
for generated clients and HTTP. A lone call costs each side one `epoll_wait`, one read and one write
(`strace -c`), and two thirds of its time is the kernel's, so nothing is left to win there but batching.

**A wrong guess.** The SDK speaks gRPC straight over `h2`, because we expected tonic's channels and
tasks to cost much. The third row says that they do not. We kept `h2` for two smaller reasons: a call
is encoded from where it waits for retries, with no clone, and part of a large batch counts as a sign
of life. The price is about 150 lines.

**What keeps the rest small.** No call has a timer or a task: one tick serves them all, and deadlines
are searched only when the earliest is due. The leader cache is a fixed table of hashes. The
frontend keeps nothing for a call but one slab entry.

**A trap.** An empty list entry is two bytes on the wire and over a hundred once decoded, so a limit
of 8 MiB alone would let one message take hundreds of megabytes. Large messages have their entries
counted first.
