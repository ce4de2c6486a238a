# Background writes and the log's syncs

## The problem

With 2 GB on each of three nodes and only 2,800 writes a second, one run had a write p99 of 51 ms and a sync p99 of 22 ms. With segment
preparation and checkpoints switched off, the sync p99 of `peak` had fallen from 4.4 ms to under 2. Nodes that started together also
checkpointed together, every 120 s. We wrote the `aging` scenario to show all this, and traced it.

Unless a section says otherwise, the figures are from virtual machines of 8 cores that ran nothing else, each with all three nodes on
one disk. Their hosts took away anything from 0.2% to 33% of the CPU, and the write p99 followed that figure more closely than anything that
we changed. So we give it beside each latency that we have it for, and we trust counts of bytes more than latencies.

## The trace

We read each thread's written bytes from `/proc`, every 30 s of a run of four minutes. These are MB a second for each node, with one machine for each version:

| seconds | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 |
|---|---|---|---|---|---|---|---|---|
| before: flushes | 19.3 | 5.5 | 0.2 | 1.5 | 13.1 | 11.5 | 0 | 1.6 |
| before: compactions | 13.2 | 6.0 | 0 | 2.2 | 20.8 | 24.0 | 0 | 3.3 |
| after: flushes | 5.3 | 7.1 | 7.4 | 7.7 | 6.5 | 6.6 | 6.8 | 6.7 |
| after: compactions | 0.8 | 1.7 | 1.4 | 1.7 | 2.4 | 5.3 | 6.8 | 6.8 |

The log itself wrote about 4. We also made a synced write of our own every 5 ms, and used `strace` to see which of the nodes' calls
overlapped the slow ones. Of the time that this probe spent in writes of over 3 ms:

| overlapping | share | the probe's p99 |
|---|---|---|
| the sync of one of the engine's tables | 51% | 8.8 ms |
| the sync of one of its files of values | 42% | 11.2 ms |
| deleting its files; syncing its manifest and folders | 1% each | 3.0 ms at most |
| preparing a segment of the log | 0% | 2.8 ms |
| nothing | 4% | 0.7 ms |

So there were three causes. Saving came in rounds, on all nodes at once. The engine gave the disk each file in one go, when it synced
it. And it merged all its keys after every 16 MiB of saves, which wrote more than the saves did.

## What we chose

**Save the oldest change first, all the time** (`c5d37ef`). A change may stay only in the log for one window, and a node saves at the
lowest rate that keeps to that. We did not just stretch each round over its 120 s. The log would then be two rounds long, and for the
same length of log each busy partition would be saved twice as often. Each node's window is shorter by up to a fifth, according to
its number, which keeps the replicas' flushes and compactions apart.

**Pace the engine from the outside** (`8e9eea5`). `lsm-tree` has no rate limiter and no hook for its I/O. We hold its flushes
back through the iterator that they read, and its compactions through a filter that keeps every entry. Meanwhile we start the writeback of
its growing files in small pieces. The rate follows the rate of the saves, so there is no setting.

`measure FOLDER churn` shows this part alone. Three nodes share a disk, and each appends every millisecond and saves 7 MB a second.
An append is timed from when it was due. Each machine ran all three variants, in differing orders:

| append p99, ms | machine 1 | 2 | 3 | 4 | 5, limited to 250 MiB/s | MB written |
|---|---|---|---|---|---|---|
| the engine as it was | 16.9 | 12.4 | 168.7 | 67.8 | 441 | 2,809 to 2,847 |
| the new engine, with no limit on its rate | 46.0 | 171.6 | 32.5 | 74.6 | 344 | 2,284 to 2,294 |
| the new engine | 7.4 | 2.0 | 5.3 | 6.7 | 0.57 | 2,198 to 2,207 |

The second row is one constant, `LEAST_RATE`. In `aging` itself, on a quick disk, pacing showed only in the sync p99.9. One pair gave
6.5 ms without it and 4.35 with it, and write p99s of 15.2 and 15.7 ms while the host took 8%.

**Compact less, and reclaim space in smaller steps.** The engine now flushes every 16 MiB where it did every 4, and merges eight fresh
tables where it merged four. It looks for dead values each time that an eighth of them have died, where it waited for half the disk and
then moved everything at once. In `big-data` a node's writes fell from 75 to 38 MB a second, for 27 MB of saves. The price is memory:
that node grew from 199 to 225 MB.

## Results

"Before" is the same code with the old checkpointer and the old engine.

**The case that began this** is `big-data --set load.writes_per_s=2800 --set 'cluster.node_args=[]' --set partitions.count=80000`. We ran it for
50 s, three times each way in turn, on a machine of 32 cores whose host took under 0.1%:

| | before | after |
|---|---|---|
| write p99, ms | 69.1, 22.5, 25.3 | 10.1, 21.1, 10.3 |
| write p99.9, ms | 123, 37.6, 44.0 | 14.6, 93.7, 14.5 |
| sync p99, ms | 6.5, 6.5, 9.8 | 1.9, 4.4, 1.9 |
| CPU a write, µs | 1,608, 1,637, 1,621 | 1,414, 1,408, 1,379 |
| MB a second that a node writes | 144, 154, 143 | 77, 76, 76 |

We did not find out why the second run of the new code was slow. One pair of 400 s on 8 cores, with the host taking 2%, gave a write p99 of
48.6 ms before and 13.9 after. The engine's write amplification there fell from about 4 (by its threads' counters) to 2.0.

**`aging`, for the whole 15 minutes**, each run on a machine of its own:

| | target | after | after | after | before |
|---|---|---|---|---|---|
| the host took | | 1.7% | 6.7% | 11.6% | 10.3% |
| write p99 in the worst tenth, ms | under 15 | 11.7 | **18.4** | **25.0** | **18.4** |
| the last tenth over the first | at most 1.25 | 0.82 | 0.68 | 0.48 | 0.82 |
| elections and failed requests | none | 0 | 0 | 0 | 0 |
| the disk beyond 1 GB, over the live data | under 3 | 1.7 | 1.7 | 1.5 | 1.7 |
| the engine's write amplification | | 1.65 | 1.65 | 1.64 | |
| MB a second that a node writes | | 21.7 | 20.9 | 19.0 | 27.8 |

The p99 target was met only on the quietest host, and **these runs show no gain in the latency of `aging`**. A bug in the lab lost the size of the filled
data in them, so we worked out the disk's row afterwards from their samples, with 800 MB as a low estimate of it.

We [traced those misses later](aging.md).

## What we did not keep

- **Syncing each piece of 256 KiB**, in place of only starting its writeback, gave the same sync p99.9 (2.9 ms, one run each) with more
  flushes of the disk.
- **Resting between deletions.** We built it because the file system discards freed blocks, and removed it because the trace showed
  nothing to cure. Files are still deleted outside the lock that reads need.
- **A log of values of our own**, with the tree holding only pointers, was not built. It could reclaim space a file at a time. The
  tree can move values only in a compaction of all keys, and fresh tables wait meanwhile. At 2 GB that is harmless, but we have not run
  100 GB.

## Wrong guesses

- We expected segment preparation to matter, since it had been switched off in the first experiment. It was already paced.
- We expected the disk to be the whole tail. On a quick disk, the sync p99 was under 3 ms before we changed anything. In one run whose host took
  6%, two fifths of the writes over 10 ms were due within 30 ms of a write of 1 MiB, though only about 5% of all writes were. Such a write
  holds up the stream, the peer links and the log's batch that it shares with small ones.

## What is left

The engine's write amplification is now small beside that of the pages. A write of a few hundred bytes to a quiet partition has its whole
leaf saved, so `aging` saves about 7 MB a second for about 2 MB of values. Smaller leaves or saved deltas would cut that.
