# Tracing a request

**Problem.** Nobody could find out why a request was slow. The one breakdown that we had of a write's p99 came from
throw-away instrumentation. Users need one for a single request, and the lab needs one for every report. The budget was 2% of the CPU.

## Durations that travel with the answer

A tracing library would give each request an ID, have every process emit timestamped spans, and join them in a
collector. We did not build that. It needs a collector and agreed clocks, the core may not read a clock, and a sample
misses the one request that a user asks about.

Instead, the shard's table of requests keeps eight counters for each request, and adds the elapsed time to one of them whenever the request changes stage. It uses
the time of the turn, so it reads no clock. A forwarded request's counters come back in its `Reply`. The way there
and back is then what is left of the wait, and no two clocks are compared. The server and the SDK add their stages by the same subtraction.
Every request is timed, and spans are built only for a caller who will see them.

## Telling a slow disk from a slow link

A leader sees only that a vote came late. Its own sync says little, because two followers can commit without it. So each
frame's header says how long the records of the sender's latest sync waited, and a write takes its `sync` from the vote that committed it.

The first version sent only the mean wait. That was right for a disk that is always slow, and wrong for a stall,
whose oldest records wait twice the mean. These are the p99 writes of a zone whose disks all stalled for 300 ms:

| the header has | total | `sync` | `replication` |
|---|---|---|---|
| the mean wait | 311 ms | 158 | 138 |
| the mean and the longest | 317 ms | 298 | 6 |

Now whatever twice the link's round trip cannot explain goes to `sync`, up to the longest wait.

## Does it name the cause?

`processes::tracing` injects each cause into three zones that are 120 ms apart, and reads the output of `--trace`. These are from one run:

| injected | total | longest stage |
|---|---|---|
| a write that creates its partition | 755 ms | `creation`, 753 |
| 150 ms on every disk | 158 ms | `sync`, 156 |
| 150 ms on both followers' disks | 156 ms | `sync`, 154 |
| a move to another zone | 265 ms | `handoff`, 264 |
| a write to that far leader | 126 ms | `forward`, 121 |

The first traces showed two mistakes of ours. A creation whose first attempt timed out came out as 97% `retry`, which names no cause, so the
SDK now adds up the stages of attempts that failed. A move came out as half `forward`, because the request follows the partition to its new leader, and that way now counts as `handoff`.

One guess was wrong about the system. We expected the first write after a move to pay a long `redirect`. It paid 0.8 ms, because
a move is announced to the zones nearby and the stale hint is corrected while the request is under way. Writes sent 30 ms into a move were served by the old leader, and showed no `handoff`.

## What it costs

We sampled three nodes with `perf` for 10 s while they were offered 30,000 puts a second, one in eight of them traced. Puts are the cheapest requests, so the share is highest there.
Of 28,166 samples, 451 (1.6%) had a line that this change added or altered in their inlined stack. Of those, 307 were on three lines of the
stream that did most of their work before. The count leaves out the copying of larger structures, the allocation and encoding of spans, and the later change to the longest wait. The
machine was too busy to compare two builds, so this is a profile and not an A/B measurement.

## What it cannot see

A node that gets no CPU does not know when a request reached its socket, so that wait shows as `link` or `forward`. The kernel's receive
timestamps would tell, but they would have to be carried up through TLS and HTTP/2.
