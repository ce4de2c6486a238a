# A state engine without a journal of its own

**The problem.** The plan was fjall. Its source showed two things that suit us badly. It writes
every value to a journal first, although our commit log has done that job. And a journal batch that
fails its checksum is an error on opening, although a power cut can do just that to writes that were
never synced. We would have to call that damage, and a zone that lost power could then lose the
disks of all its nodes at once.

**Options.** fjall 3.1, or its core, `lsm-tree`, used directly: no journal, and a checkpoint is an
atomic flush. Both kept large values apart from keys, with the same thresholds, and one background
thread. The load was 1 GB of 10 KB pages in 100 durable saves, deleted at random to keep 100 MB alive.

| | fjall | `lsm-tree`, with our checksums |
|---|---|---|
| a 4 KiB page missing from the journal's last batch | refused to open, 12 times in 20 | no journal to tear |
| bytes written | 1,788 MB | 1,378 MB |
| most on disk | 606 MB | 277 MB (files of values) |
| CPU | 4.0 s | 4.0 s |
| time | 3.3 s | 4.4 s |

The fjall side is `examples/fjall_journal.rs` in commit 557a3a8.

**Choice.** `lsm-tree`, for the first row. We had guessed that it would save CPU too, and it did not:
what the journal cost goes into checksums and into reclaiming space sooner.

**What we had to add**, having read its source and traced its system calls:

- It stores a checksum of its manifest and never compares it, and starts afresh if the manifest's
  pointer is missing. We check both first.
- It does not sync the name of a new file of values. We do so before confirming a checkpoint.
- Levels are sized by keys, so dead values do not trigger compaction. We count them, and compact
  fully when they reach half the disk. ([Now sooner](background-writes.md).)
- With a small cache, lookups kept rereading and hashing filter and index blocks: hashing alone was
  21% of the profile. Pinning them took a saved head from 15.6 to 12.3 µs of CPU.

**Figures** (`measure FOLDER rows`, page cache warm).

| 200,000 heads of | opened and verified | and scanned again | idle afterwards |
|---|---|---|---|
| 300 B | 124 ms | by 240 ms | 21 MiB RSS, 2 sleeping threads |
| 1,500 B | 371 ms | by 792 ms | 46 MiB RSS, 2 sleeping threads |

**Known cost.** The tree syncs its manifest under the lock that reads take (fjall runs the same
code). With ten checkpoints a second, reads took 15 µs at the median, 1.5 ms at p99 and 32 ms at
worst. So checkpoints should be seconds apart, and hot pages cached above the engine.
