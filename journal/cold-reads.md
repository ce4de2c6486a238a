# Cold reads

## The problem

A partition that was not in memory was read from the disk on the node's one thread. When a real disk stalled for 15 s, every
partition, beat and stream of that node stopped with it. To see it at will, we preloaded a small library into the nodes that
sleeps in `read`, `pread`, `write`, `fsync` and `unlink`. With 1 ms added to each read, `big-data` did not slow down: it stopped.

These were the calls that could wait for a disk on the node's thread or the connections':

| call | now |
|---|---|
| heads and pages for writes, reads, exports, watchers, expiry, elections and handoffs | fetched |
| the scrubber's reads, which on a large node never end | fetched |
| pages that a copy sends or reuses; the head for a repair, a move that nobody asked for, or an inspection; the result of an old request while all keys are in memory; a leaf's neighbour in a merge; older changes for a watcher | read on the spot, while another thread serves the connections |
| free space while the disk is full, and the file of fault rules | likewise |
| the log, new segments, saves, compaction, deletes, certificates, logging, opening the disk | had threads of their own already |

Even a read that the kernel has cached could wait: the engine holds the lock that reads need while it syncs its list of files.

## Options

| | |
|---|---|
| Let applying a slot stop halfway, and go on later | Not built. Reads, copies and the end of a term all count on committed slots being applied. |
| End the node's life when a read takes too long | Not built. A starved machine would restart for nothing. |
| Always give the connections their own thread | Costs [36% to 68% more CPU](threads-and-wake-ups.md), and leaves reads one after another. |
| **Hold back the message that would need the page** | To the protocol that is a slow network, so no safety argument changes. |

The state says which pages a command or a read will need. The node hands those that it lacks to its driver as *fetches*, and eight
threads read them. Meanwhile that partition's messages wait in order. The simulator makes the same fetches, late and out of order.
A page that was not foreseen is still read on the spot, so poor foresight costs time and never an answer. For that case the runtime
hands the connections to another thread. Reads that stand still for a second make the node step aside, as a sync does.

## Numbers

The cores were shared and overloaded throughout, so each pair ran at the same moment. Trust a row, and do not compare rows.

| | before | after |
|---|---|---|
| a tenth of `big-data`, 1 ms added to each read: writes a second of 1,000; failed requests | 3; 38,221 | 993; 0 |
| all of `big-data`, the same | 0; 40,270 | 855; 5,823 |
| all of `big-data`, no delay: write p50 and p99 in ms; CPU per write in µs | 12.2, 171; 1,816 | 10.9, 69; 2,120 |
| the city's load on three nodes, twice: CPU per write in µs | 260, 269 | 262, 275 |
| 40,000 writes a second with `--io-threads 1`, twice: the same | 33.4, 34.3 | 38.4, 36.1 |

## What went wrong

- The last row made us keep the old kind of runtime for nodes with I/O threads, which do not need the new. On quieter cores, where
  everything costs more wake-ups, two pairs then gave 84.3 and 84.4 µs before, and 85.2 and 85.5 after.
- **A frozen node had been its own brake.** Saves read the disk too, and a node that no longer waits outruns them. With reads
  slowed, `big-data` grew to 420 MB, and in `memory-limit` two nodes ran out of memory. They ran out again at their restart.
  So cold partitions are now refused while the cache is 96 MiB over its size. `memory-limit` then lived through the slow reads, at 384 MB and 651 writes
  a second; with no delay it took 207 MB and failed nothing. The tests, and the restart, [came later](replay-memory.md).
- An idle partition that was not in memory never expired its keys: its head was forgotten before its timer fired. A second reader found that.
- One seed of the first 200 did not commit within 20 s. A candidate fetched a large state for 9 s at 1 MB/s, and then owed five copies of it. The old
  code paused for 13 s on that seed. Later changes only moved the schedule, until we [went back for the cause](slow-copies.md#waiting-for-the-wrong-copy).

While a read on the spot waits, the node sends no beats, and its streams answer only `timed_out`. `edgeward_blocking_reads_total` counts
those reads. We [removed them all later](no-reader.md).
