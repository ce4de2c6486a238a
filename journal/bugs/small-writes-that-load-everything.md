# Small writes loaded whole partitions

**Found by** a model that tested disks from outside.

**How it showed.** 120 transactions of 10 KB, each to 250 counters all over one of four cold partitions of 140 MiB, made all three nodes of 512 MiB abort.

**Cause.** A slot's pages were read 64 slots ahead, with no room taken, and eviction spared a partition that was in use. A save could be as large as the partition.

**Fix.** A committed slot cannot be refused, so it waits. While the cache is crowded, partitions read pages in turns (`shard/disk/read_queue`) and give them back
after each slot or read. A partition that owes a save applies nothing until there is room for it (`partition/residency`). Expiry, restores and replays are slots too.

That bounded what the node counts, and nodes still aborted. A compaction keeps the engine's last buffers, each of which held a whole group of saves.
And `RLIMIT_DATA` counts the peak of each of the allocator's arenas. These are the highest of three nodes with `--memory-mb 512`, in a debug build:

| MiB | resident | counted by `RLIMIT_DATA` |
|---|---|---|
| turns, and saves of up to 32 MiB | 502 | 699 |
| saves and groups of 8 MiB, and large buffers' room used for pages (two runs) | 352 | 509 |
| one arena too | 313 | 356 |

**Tests.** `small_writes_all_over_cold_partitions_keep_to_the_budget` in the simulator. The allocator's settings and the size of a group have no test in the project.

**Cost.** Scattered writes to a large partition rewrite its pages more often: that burst takes about 30 s on a busy machine. All threads share one arena, whose cost in speed we have not measured.
