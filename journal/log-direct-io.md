# Direct or buffered writes for the log

**The problem.** A node at its usual load spends more CPU on syncs than on the protocol, so the cost
of one append matters more than bandwidth.

Both candidates overwrite whole 4 KiB blocks of an existing file with one `O_DSYNC` write, which is
a write and `fdatasync` in one call. One adds `O_DIRECT`. (`measure FOLDER log` and `nodes`; ext4 on
a virtual disk; CPU is the appending thread's, checksums included.)

| writers × batch | direct: CPU, p50, p99 | buffered: CPU, p50, p99 |
|---|---|---|
| 1 × 1 KB | 38 µs, 124 µs, 308 µs | 42 µs, 131 µs, 317 µs |
| 1 × 16 KB | 59 µs, 187 µs, 2.8 ms | 77 µs, 202 µs, 3.0 ms |
| 1 × 256 KB | 191 µs, 491 µs, 4.0 ms | 222 µs, 494 µs, 4.4 ms |
| 54 × 1 KB | 100 µs, 2.0 ms, 6.8 ms | 110 µs, 2.0 ms, 6.8 ms |

A second run of the first three rows gave 46 against 52, 46 against 55, and 178 against 217 µs.

**Choice.** Direct: 9 to 23% less CPU in every pair, and the log, which is read only at a start,
stays out of the page cache. Buffered writes remain as the fallback where a file system has no
direct I/O. The gain is modest, because most of the cost is the flush that both need. Only fewer,
larger batches reduce that.

**What failed.** We first ran one kind after the other for three seconds each. On a machine in use,
that put buffered writes ahead by 619 to 212 MB/s at 256 KB, and each kind ahead once at 1 KB. The
same setting varied twofold between runs. Two logs that take turns, append by append, gave the
steady answer above.

**The price of alignment.** Each batch is padded to 4 KiB, so that a torn write cannot touch synced
records. A node with small batches must therefore time its checkpoints by `Batch::size_on_disk`.
