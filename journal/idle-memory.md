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
| jemalloc, and clearing out when idle | 139 MiB | 1,235 |
| the same with huge pages | 166 MiB | 1,461 |

| the whole scenario, with witnesses | anonymous memory | bytes a replica |
|---|---|---|
| also shared configurations, a smaller index, fewer hints | 185-191 MiB | 1,282 |
| the same with no huge pages | 170-179 MiB | |
| with huge pages, once leaders announce their last commits | 184-194 MiB | 1,302 |

- **Idleness** (`upkeep/idleness.rs`) is six seconds with no write and no read. The node then evicts all state and shrinks its
  queues. Before, state stayed for two tidying sweeps after its save, which is up to 45 s. At first
  this waited until nothing was left to save, and a few late changes then held it up for 30 s: 1,558 bytes.
- **jemalloc** has a thread that returns freed pages. mimalloc does that as it allocates, and an idle
  thread does not allocate.
- **Huge pages** cost 7% here, and [save CPU under load](waiting-for-memory.md). Left on, they also
  crept: the kernel filled in the gaps, and one idle node grew from 196 to 219 MiB in 25 s. So the
  process turned them off while it was quiet, and [now does without](one-disk-for-many-logs.md).

## The last quarter

At 1,302 bytes we believed that only a packed form of a settled partition would do. A heap profile of the
whole scenario said otherwise. Of one node's 201 MB, 164 were allocated, and much of that was rounding.

| found | MB | what we did |
|---|---|---|
| records of 400 bytes, in chunks of 100 KiB that the allocator rounded to 116 | 91 | chunks that fill one of its sizes; thin lists make a record 376 |
| charters, 32 bytes each, in pages that they kept 43% full | 15 | up to 30 bytes lie in the record itself; a longer name still costs an allocation |
| terms of 448 bytes | 20 | 320, with rare lists and the demand's run behind one pointer each |
| a configuration for each hint, in pages 16 to 36% full | 7 | shared when idle |
| the allocator's own records, which follow the peak | 13 | larger slabs for the sizes that a full cache has |

Time mattered too. Saving at 12 MB/s took most of the warm-up, and a leader that clears out announces its last
commit, which brings the state back into its followers' memory for 30 s more. Now a node whose log is still saves at
60 MB/s, saves such stragglers sooner, and clears out again. It no longer sweeps for less than 1 MiB.

| one run each, real disk, crowded machine | bytes a replica | CPU of a node | restart |
|---|---|---|---|
| charters, thin lists, chunks and hints | 1,072 | 2.77% | 0.86 s |
| the rest, but for saving stragglers sooner | 1,023 | 1.94% | 0.73 s |
| all of that | 1,024 | 1.90% | 1.23 s |
| and a leader in 256 bytes, not 320 | 996 | 1.68% | 0.50 s |

The margin is 3%, which is about 24 bytes more in the record, or a term or leader that outgrows its size. Keyspace and
partition names of over about 25 bytes together would spend it too.

We also asked jemalloc for `cache_oblivious:false`, which this build rejects, with a line on every start.

## A limit that is enforced

`big-data` only measured memory. With `cluster.memory_limit_mb` the kernel enforces it, as `RLIMIT_DATA`. That counts
address space whether touched or not, and does not count the kernel's cache of files. These runs had their disks in memory.

| data on a node | limit | result |
|---|---|---|
| 1.3 GB | 2,000 MB | up to 447 MiB of address space while being filled; 199 MB resident while serving |
| 1.3 GB | 318 MB, with freed pages unmapped at once | **a node was refused memory while being filled, and ended** |
| 2.6 GB (`memory-limit`) | 636 MB | no failed request; up to 491 MiB of address space; 222 MB resident |

So a node needs about 500 MB to be filled at full speed with a 64 MiB cache, whatever the data. We blamed the 192 MiB
by which the cache may overshoot, cut that to 32, and the peak was 469 MiB: no gain, so it was not kept. A profile
in mid-fill had 165 to 183 MB allocated, of which 45 were writes that followers had yet to apply, and 50 to 115 MB more freed but not yet returned.

One run of `big-data` on a shared real disk failed its checks. The disk stalled for about 15 s, which stopped a second,
separate cluster too, and 2,152 violations were reported, the ones shown being requests with no answer at all. Most likely that is because a node reads
cold pages on its one thread, and so cannot even refuse while its disk hangs. That is not mended.
