# The tail at peak

## The problem

`peak`'s write p99 is 14 to 16 ms, against a target of 10. Two runs differ by more than most changes gain, so `cef410f5` has switches that turn while one run goes on, and `x/k.py`, which turns them in a random order.
`efe9f806` removes both. Each variant had several slots of 0.6 or 1.3 s, on a virtual machine of 32 cores that ran nothing else. Figures are of traced `local` writes, in ms.
That build reuses no segment unless a switch says so, and so keeps a log in the state of its first minute. **None of these is a figure for the product, and the target is still missed.**

## Where the time goes

| the quietest run | lab | client's link | the leader's turns | sync | replication | all |
|---|---|---|---|---|---|---|
| injected | | 2 | | | 2 | 4 |
| at p50 | 0.3 | 3.2 | 0.6 | 2.3 | 3.8 | 10.1 |
| at p99 | 0.7 | 4.5 | 1.0 | 3.7 | 5.2 | 15.1 |

- **By stage,** the tail is the median stretched. A leader's thread runs two thirds of the time and wakes every 0.7 ms, and a write waits for four or five such rounds.
- **By node,** the site of the hot partition has about a sixth of the writes, and 28 to 45% of the slowest hundredth in quiet runs.
- **By time,** whatever is worse than that is the disk. It gets 38,000 requests and 420 MB a second, and is flushing 85% of the time. About 170 MB of that blanks new segments.
  In three of four runs of a minute it stalled although the hypervisor took almost no CPU: twice for a p99 of 175 and 288, and once for seconds.

## Bounds

These give up durability or checkpoints. They are from one run, with two slots each.

| | p50 | its sync | p99 |
|---|---|---|---|
| no switch | 11.1 | 2.9 | 14.9, 26.4 |
| no checkpoints | 10.4 | 2.4 | 14.7, 15.4 |
| one copy of the log | 10.4 | 2.3 | 17.8, 17.1 |
| no blanking | 10.1 | 2.1 | 14.2, 16.9 |
| no write of the inode, which only ext4 without a journal makes | 9.8 | 1.9 | 13.5, 18.4 |
| no flush | 9.3 | 1.2 | 13.5, 16.1 |
| **no log at all** | 8.6 | 0.8 | 10.6, 12.6 |

Two more runs with no log gave 11.1 to 13.7. So no change to the disk alone can meet the target. The rounds must get cheaper too, and their profile is flat:
sending is 11% of the thread, applying 8%, background work 7%, and the allocator and copies 5% each.

## The options

Each is alone, in the quietest run, which had 11 threads of load. The p99 is the median of six slots.

| | p50 | p99 | |
|---|---|---|---|
| no switch | 10.14 | 15.3 | |
| naps with no second timer | 10.15 | 15.2 | |
| that, and a sync's end ends the nap | 9.91 | 14.8 | 13% more appends |
| that timer gone, and sockets unread until the nap ends | 10.37 | 14.6 | It changes only a node that injects delay |
| each copy written with `RWF_DSYNC` | 10.31 | 14.8 | A third more requests, in another run |
| the last three together | 10.27 | 14.6 | |
| short scheduler slices for the node's thread; for the log's | 10.32; 10.27 | 16.0; 15.4 | |
| long ones for the background threads | 10.30 | 15.2 | |

From other runs:

- **A second batch queued behind the sync** gave a third more requests, and a p50 of 10.5 where switches that did little gave 10.4 to 11.1. The disk is a closed loop, and asking sooner only lengthens its queue.
- **No naps** took 0.8 off the p50 in two quiet runs, and gave p99s of 18 to 32 against 14 to 18.
- **Blanking with direct I/O,** in pieces of 64 KiB to 1 MiB, changed nothing that showed through the disk's stalls.

We kept none. The best gain 3 to 5% in one run, and two of them ask more of the disk that spoils the other runs.

## The same switches in `capacity`

Three nodes of four cores, each with one thread and its log in memory, took 110,000 puts a second. Each variant had four slots of one run.

| | p50 | p99 | time inside turns, µs a write |
|---|---|---|---|
| no switch | 9.06 | 18.4 | 12.7 |
| **a replica prefetches its configuration** (kept, `f88af592`) | 8.67 | 16.0 | 11.9 |
| late votes prefetch less | 8.84 | 14.5, but 19.6 over all slots | 12.4 |
| no checkpoints, as a bound | 8.46 | 15.5 | 11.1 |
| no naps | 7.30 | 13.1 | 13.9 |

A full thread with a core of its own should therefore not nap. We have not built that, since a node's measure of how busy it is rests on its naps. ([A later trial](every-core.md#a-second-thread-under-load) overturns this near the knee.)
At 125,000 a second, huge pages, larger caches in the allocator and slower purging each left the time inside turns within 2%. The lab added 0.3 ms there, so its generator is not yet the limit.

## Wrong guesses

- That threads waiting for a core make the tail, so that the scheduler's slices would matter.
- That checkpoints make long turns. Turns of over 1.5 ms were 0.3% of the leaders' time in the quietest run, and checkpoints a twentieth of that.

We did not compare the commits between `da21151a` and `7a068ba9`, so whether batches or credit cost anything is still open.
