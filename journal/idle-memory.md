# Memory at rest

## The problem

`idle` allows 1,024 bytes a replica. With 133,000 partitions on each of three nodes we measured 2,390.
From a heap profile we put what a replica needs at about 850: 400 in its record, and much of the rest
in its share of a leader's term. The other 1,500 were state that had yet to be evicted, queues at the size of their
busiest moment, and freed memory that the allocator kept.

## What we tried

| three nodes, 133,000 replicas each | anonymous memory after 45 s | bytes a replica, from 20 s to 45 s |
|---|---|---|
| at first | 258 MiB | 2,390 |
| mimalloc told to purge at once, with no huge pages | 208-215 MiB | |
| jemalloc, and clearing out in a lull | 139 MiB | 1,235 |
| the same with huge pages | 166 MiB | 1,461 |

| the whole scenario, with witnesses | anonymous memory | bytes a replica |
|---|---|---|
| also shared configurations, a smaller index, fewer hints | 185-191 MiB | 1,282 |
| the same with no huge pages | 170-179 MiB | |
| with huge pages, once leaders announce their last commits | 184-194 MiB | 1,302 |

- **A lull** is six seconds with no write and no read. The node then evicts all state and shrinks its
  queues. Before, state stayed for two tidying sweeps after its save, which is up to 45 s. At first
  a lull waited until nothing was left to save, and a few late changes then held it up for 30 s: 1,558 bytes.
- **jemalloc** has a thread that returns freed pages. mimalloc does that as it allocates, and an idle
  thread does not allocate.
- **Huge pages** cost 7% here, and [save CPU under load](waiting-for-memory.md). Left on, they also
  crept: the kernel filled in the gaps, and one idle node grew from 196 to 219 MiB in 25 s. So the
  process turns them off while it is quiet.

## What is left

The target is missed by a quarter. About 115 bytes a replica are the program's own pages, and a
witness has a full record but is not counted as a replica. We guessed that sharing configurations and
halving the index would close the gap, and they did not. What would is to keep a settled partition as
its saved row, and unpack it when it is next used. Sweeps would then have to read that form. It is not
built.
