# A save that was larger than the free room kept a node full for good

**How it showed.** A review deleted every fourth key of a partition of 80 MB, on disks with 50 MiB free. One node filled its disk, opened it again, and filled it again every two seconds.
With 18 MiB free and a partition of 48 MB, a zone was never ready again. Partitions may have 256 MiB, so the usual reserve did not rule that out. It broke P35 and P40.

**Cause.** The least change rewrites a page of up to 32 KiB, and a partition's save is atomic, so the disk holds all its old and new pages at once. A partition was saved early only after 8 MiB of *commands*, and these took under 100 kB.
Each replay built the same save again. Waiting saves were also joined whatever their size, and flushes did not wait for the garbage of earlier ones to go.

**Fix.** A state counts the pages that it must rewrite. Once they come to a quarter of the free room it is saved, between two slots if need be, and in a replay too. Saves are joined only up to that size.
The engine flushes at that size, and a flush that would take over an eighth of the room lets the compactor go first.

**Test.** `full_disk::deletes_that_rewrite_more_of_one_partition_than_fits_free_the_room`.

**Cost.** With less free room than four times a busy partition, it is saved more often. On a nearly full disk, saves wait for compactions. The engine makes a `statvfs` for each save once it holds 1 MiB.

**Failed attempt.** At first a flush waited only if it would take half of the room. A compaction may take three quarters, and the two together filled the disk.
We did not add the changed pages to the room that counts as used: a node that catches up applies them all in one turn, before it could step aside.

## What is left

A snapshot is atomic too. A low node that missed such deletes, and whose peers have forgotten those slots, must store the new pages beside the old. If they do not fit, it steps aside and stays low, while its zone serves without it.
To drop the old state first would give up a copy of confirmed writes before another has arrived, and we did not attempt that. Test: `full_disk::known_issues`.
