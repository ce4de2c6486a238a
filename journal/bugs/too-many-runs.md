# The engine spoiled its own manifest

**Who found it.** A model that read the dependencies, and one that tested disks from outside.

**How it showed.** One bad byte in a table, or a disk that stayed nearly full, ended at 257 tables in a disk that never opened again.

**Cause.** `lsm-tree` writes a level's number of runs as one byte. Our limit was tested after each flush, and not at all once compaction had met damage. So each flush of a failing disk added a run, and so did each opening of a full one.

**Fix.** No flush begins unless the manifest can list its run. Behind a live compactor it waits at 24. Behind one that met damage it ends the run at 64, since a start mends tables from parity. At 255 it fails as an I/O error, and not as damage, which would set aside what may be an only copy.
A manifest that `559070fa` has overflowed gives way to its copy, which has every confirmed flush.

We read every narrowing cast of `lsm-tree` 3.1.14. The others are the number of levels (7), a key's length (16 bits, asserted on each write), and 32-bit sizes of values, blocks and lists.

**Test.** `crates/storage/tests/disk/runs.rs`.

**Cost.** A failing disk that is still needed restarts its node's run once.

**What was left** is [mostly mended](an-engine-that-stopped-saving.md).
