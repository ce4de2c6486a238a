# Where the CPU and the memory go

## The problem

[The rebuilt node](three-owners.md#is-it-slower-than-before) used more CPU and memory than `882a4c8`, and nobody had traced why. It also turned out to miss `idle`'s limit of 1,024 bytes a replica.

All runs here are on a virtual machine of 8 cores, whose host had other tenants. Apart from `idle`, which ran whole and on a real disk, they are `peak` cut down to nine nodes, 3,750 partitions,
8,333 writes/s and as many reads, for 20 s, with the disks in memory. The nodes and the lab shared 5 cores unless it says otherwise, which is about a zone's share of the city's 32. **We did not run the whole city.**

## Why a write had become dearer

These runs had three zones, and the builds took turns.

| | `882a4c8` | `618b08f` |
|---|---|---|
| CPU a write on 5 cores, µs | 316, 327, 334 | 354, 355, 361 |
| the same on 4 cores | 300, 318, 325 | 299, 309, 335 |
| one run of 160 s on 5 cores | 324 | 359 |
| memory of a node, MB | 90, 88, 88 | 104, 106, 106 |
| the same in the last tenth of the long run | 106 | 114 |

One pair of profiles had 27,700 and 30,100 samples. Of the 2,400 more, 940 were the saver's thread, 840 the kernel under the node's thread, and 600 that thread's own code.

- **Saving is about two fifths of the CPU, and most of the memory.** The older node saved nothing for its first two minutes, so a short run never paid for it. The newer one [saves all the time](background-writes.md).
  A heap profile had 21 MB of saved values waiting in the engine. The binary's own pages were 3 MB more.
- **The rest is probably the naps.** [They adapt](batching-by-need.md), so a node that has CPU to spare takes more turns. On 4 cores there is none to spare, and the difference was gone. We did not confirm this by fixing the naps' length.
- **We found no cost of the split itself.** The profile is flat: after `memmove` at 3.3%, no function outside the kernel has over 1.7%.

| share of `618b08f`'s samples | % |
|---|---|
| the kernel, under the node's thread | 30 |
| tokio | 9 |
| the log's threads | 8 |
| `partition`, `paxos` and `schema` | 9.5 |
| TLS | 3.6 |
| the saver | 2.8 |
| `store` | 2.7 |

## What we tried for the CPU

[Packing](packing-leaders.md) is what won it back: one packed zone takes about 273 µs a write. Its three leading nodes each run for 60% of the time, because their naps are adjusted to keep them there. So
cheaper code shortens the naps and does not lower this figure. The other six nodes lead nothing, and took 9% of the samples between them.

| option | result | kept? |
|---|---|---|
| [One echo for all reads](read-echoes.md) | no change | no |
| Whole-program optimisation (`lto = "fat"`, one codegen unit) | 332, 305 and 332 µs against 299, 309 and 335 on 4 cores, and 1 to 3 MB less memory. The build took 8 minutes. | no |
| Naps that keep the thread at 50% | see below | no |

| the thread's share | 60% | 50% |
|---|---|---|
| packed zone: CPU a write, µs | 277, 277, 276 | 235, 235, 237 |
| write p50, ms | 6.7, 6.7, 6.7 | 8.2, 7.9, 8.6 |
| write p99, ms | 9.4, 9.8, 9.5 | 11.1, 10.8, 11.9 |
| read p99, ms | 9.0, 9.2, 9.0 | 10.2, 10.0, 11.0 |
| `quiet-zone` for 15 s on 8 cores: write p50, ms | 5.1, 5.2, 5.2 | 5.2, 5.1, 5.6 |

**Choice.** We kept 60%. Half meets the target of 250 µs, but it misses the write p50 of 7.5 ms and lengthens every tail, and Lanternfall puts latency before CPU. The change is one constant in `server/driver/thread_load`.

On `26fe2d2`, the packed zone took 267, 275 and 271 µs a write, so **the target of 250 is missed**. Its read p99 was 7.4, 8.4 and 7.7 ms, so **the target of 8 ms is met in two runs of three**. Three more runs, on all 8 cores,
gave 10.4, 7.8 and 8.7 ms. The hypervisor took 5.1, 1.0 and 2.2% from those, and 0.2% or less from the first three.

## Memory at rest

| `idle` | MB a node | bytes a replica |
|---|---|---|
| `882a4c8`, one run | 165 | 987 |
| `618b08f`, one run | 180 | 1,077 |
| `26fe2d2` | 160, 160, 160 | 962, 961, 959 |

A heap profile of `618b08f` and the allocator's statistics showed where it had gone.

| found | what we did |
|---|---|
| A leader's role had grown from 320 bytes to 432, which the allocator rounds to 448. That is 5.7 MB. | A configuration is now one pointer, where it was 24 bytes. The record, the role, the Paxos leader and every hint hold one. With the resend timer gone too, the role has 384 bytes, the leader 216 and the record 352. |
| The allocator's thread caches held 8.2 MB. A thread empties its cache only as it allocates, and the eight readers and the saver were asleep. | The caches keep nothing over 2 KiB, and 32 objects of a size. One run of the packed zone with that took 281 µs a write, against 279 without. |

A test now fails if those three types grow by much. The records themselves had grown by only 8 bytes.

**`idle`'s CPU is over its limit of 2%** on this machine: 2.1% for `882a4c8`, 2.6% for `618b08f`, and 3.5, 2.2 and 2.7% for `26fe2d2`. The first of those three was being profiled, and 20 to 30 s into it the profile shows a sweep over all partitions. We did not find what starts it.
