# A start on many cores

## The problem

A node with a million replicas took 17 to 28 s to serve again. We profiled `dense`'s disks, as a kill had left them: 1.7 GB of engine and half a million records, in memory.
All three nodes started together, on four cores each of a busy machine. So each also had to report to the other two, which a lone restart does not.

| s, on the profiled node, one run each | before | after | what changed |
|---|---|---|---|
| reading the log | 1.4 | 0 | It runs beside the next two. |
| checking the engine's files against their parity | 1.3 | 1.3 | |
| summing both copies of the rows | 2.0 | 1.1 | One thread for each copy. |
| loading the rows | 3.1 | 1.0 | Parts are read and decoded on all cores, while one inserts the parts before. |
| saves during the replay | 2.9 | about 0 | See below. |
| the neighbours' reports | 4.7 | 3.8 | They look ahead in the table, which took its lookups from 0.9 s to 0.45. |
| **until it serves** | **20.9** | **10.6** | |

**The saves were needless.** Every quiet replica has its last write unapplied after a crash, and a million of those are over their share of memory as soon as the rows are loaded. So the replay
offloaded each partition that it touched, in a save of its own, and freed a small part of what the load had just taken. It now leaves slots that fit a small row to the running node.
We had expected to need a second thread for those saves.

## Choices

- **The disk's reader lends the threads,** so the core starts none and a simulated disk runs the same jobs in turn. They end with their jobs. A pool would stay for good, and its stacks count against `RLIMIT_DATA`.
- **Only for an engine over 16 MiB.** A smaller one is read in milliseconds. Our first version used threads for every disk, and four tests of failing reads broke, since they count system calls and each thread counts its own.
  So those faults are not tried on the threads, which judge errors with the same code.
- **Not built:** checking several files against their parity at once, which holds as many whole files in memory; and replaying the log in stripes, of which about 2 s are left.

What is left is mostly the reports, which come a page at a time from each neighbour.
