# A checkpoint that waited for evictions

**The problem.** On `882a4c8`, seed 7330006161 ended with "p227c4c2a has left pages on the disk of n12".
That node had become a witness at 25 s, and at 80 s it still had the partition's head.

**Our wrong guess** was that the code which drops a replica forgot a page. A trace of the engine's writes
showed that the drop was right, but that the partition was never saved afterwards. A trace of the
checkpointer showed why. One checkpoint had begun at 18.4 s, had no partitions left to save, and never
finished. So no later checkpoint began, and the log was not cut either. There were two faults.

1. **Evictions spent the checkpoint's budget.** A checkpoint may write 12 MB a second, plus a share of what
   the log writes. It measured its progress by all of the engine's writes, which evictions and snapshots
   make too. In this run they had written 1.1 GB, so the checkpoint had about 90 s to wait. A node whose
   evictions always outran that budget would never have cut its log.
2. **Evictions did quadratic work.** A follower that waits for a snapshot cannot apply what it accepts, so
   those slots stay in its row. Each new slot loaded the state, the cache evicted it, and the eviction
   saved the whole row again. The row had grown to 7 MB.

**What we chose.** A checkpoint now counts only its own writes. An eviction saves a partition only if its
state has changed, and otherwise leaves the row to the next checkpoint. The log holds those slots anyway.

The first change alone made the seed pass, but we kept both, because the story of that seed still saved
1.2 GB for 300 writes of about 30 KB. We did not simply finish a checkpoint as soon as its list is empty.
That would have cured this seed, and left the same stall for any checkpoint with one partition to go.

Each change has a story in `crates/sim/tests/sim/checkpoints.rs` that fails without it. The counters
`edgeward_checkpoints_total` and `edgeward_saved_bytes_total` show both faults on a real node.
