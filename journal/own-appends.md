# Own appends

This overturns the choice of [both copies at once](both-copies-at-once.md), whose way stays as the fallback.

## The problem

In `peak` an append woke the log's thread 3.6 times, and the node noticed its end 480 µs late. A probe that called `io_submit` from the node's thread gained 0.5 to 1.6 ms at p50.

## The options

| | |
|---|---|
| Native AIO from the node's thread | Dropped on paper. `io_submit` waits for a frozen file system, and for the journal when it updates the file's time |
| **io_uring, each copy with `RWF_DSYNC`** | Chosen. The kernel gives whatever would block to a thread of its own |
| The log's thread | Kept for large batches, for the ends of segments, and where there is no ring |

We once had three objections to io_uring.

- **Docker forbids it.** The node then logs that, and every append takes the thread, as before.
- **A write can outlive a killed process and its lock.** But it holds its file open. So the writer locks each segment, and whoever locks the folder waits for those locks. `871cc16f` does not wait.
- **`strace` cannot see it.** `sync_order` now refuses the ring, and so tests the fallback. `power_cut` counts the flushes of each loop device before each answer, and freezes ext4 with a journal under running nodes.

The ring has no single issuer, since the node moves to another thread when a read blocks. If the old thread ends, the kernel may cancel its writes, and the log's thread does them again. No test reaches that.
An injected fault is played on the log's thread, which then gives the batch back for the ring. `edgeward_sync_seconds` now ends when the node notices.

## What each step gains

`d9bd041c` has each behind a switch. These are runs of `peak` for 12 s in random order, on a virtual machine with 32 cores that ran nothing else.
Cells are the p50 / p99 of `local` writes in ms, and then the nodes' CPU for a write in µs. The kernel's own threads are not counted. No run had a violation or a failed request.

| plain build | | | |
|---|---|---|---|
| none | 9.8 / 14.2; 360 | 10.2 / 16.1; 363 | 9.7 / 14.1; 355 |
| own appends | 9.5 / 13.8; 357 | 9.8 / 17.5; 368 | 9.5 / 15.1; 351 |
| a beat | 9.6 / 16.3; 364 | 10.4 / 17.7; 360 | 9.7 / 14.9; 356 |
| quiet spare nodes | 9.2 / 12.2; 317 | 9.3 / 15.1; 315 | 9.2 / 15.8; 313 |
| all three | 9.0 / 16.0; 306 | 8.7 / 13.3; 287 | 8.6 / 12.8; 282 |
| all three, with a beat of up to 750 µs | 9.1 / 12.1; 275 | 9.5 / 15.9; 278 | 9.0 / 11.9; 269 |
| `quiet-zone` for 4 s, none | 5.7 / 6.8; 798 | 6.0 / 7.1; 808 | 5.7 / 6.7; 777 |
| `quiet-zone`, all three | 5.9 / 6.9; 647 | 5.9 / 7.1; 668 | 5.8 / 6.9; 660 |

| guided build, another sitting | | | |
|---|---|---|---|
| quiet spare nodes | 8.6 / 13.2; 295 | 8.0 / 10.9; 281 | 8.0 / 11.0; 287 |
| and own appends | 8.0 / 11.0; 247 | 7.9 / 11.0; 252 | 7.8 / 13.9; 242 |
| and a beat | 7.8 / 12.3; 246 | 7.8 / 10.4; 246 | 8.4 / 16.1; 260 |
| of up to 750 µs | 8.3 / 12.0; 245 | 7.8 / 10.6; 241 | 8.3 / 14.4; 254 |
| all three, for 60 s | | | **9.5 / 146; 273** |

**The one whole minute had a p99 of 146 ms, and we do not know why.** The host kept the cores waiting for 110 s in that third round, against 69 and 6 s in the others.
We have no such minute without the ring to compare it with, so the ring is not cleared.

Own appends alone gain 0.3 ms at p50 and nothing at p99, which is less than the probe did. Our guess is that most writes change the file's time, and so go through a kernel thread after all.
They save about 40 µs in the guided build. `quiet-zone` is about 0.1 ms slower, at a sixth less CPU.

## The beat

A nap counted from the end of its turn, or from half a nap after its start. It now counts from the start, under the same feedback as [before](batching-by-need.md), so a quiet node has none.
**That gained nothing that we could measure,** and is kept as the simpler rule. The probe that saved 15 µs always beat, and set no second timer, which could starve a node whose thread never parks.
A limit of 750 µs saves 10 to 30 µs in the plain build, but costs up to 0.8 ms at p50, so it stays at 500.
