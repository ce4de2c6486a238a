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

## A snapshot that does not fit

**How it showed.** A snapshot is atomic too. A low node that had missed such deletes, and whose peers had forgotten those slots, had to store the new pages beside the old. They did not fit, so it stepped aside and stayed low, while its zone served without it.

**Fix.** Whenever a low node asks for pages, its leader tells it if a replication quorum without it is up, has no damage and no failing disk, and holds every slot of the snapshot. That the slots are committed would not do, since a member may have voted above a hole.
If the missing pages come to over a sixteenth of its free room, the node then gives its state up for good, as if it were damaged. One save marks the row, or follows one that did, and deletes the head and the pages that the snapshot does not share.

**Tests.** `full_disk::a_low_node_that_has_missed_deletes_all_over_a_large_partition_frees_the_room`, which used to demand the bug. In the simulator, `a_low_node_that_drops_its_old_state_for_a_snapshot_outlives_a_failure_at_any_step`
and `a_low_node_keeps_its_old_state_while_only_the_leader_has_the_new`.

The seeds seldom have states large enough for this, so they were also run once with every receiver of a snapshot dropping its state. That found a fault in the first version: between the snapshot and the next save,
the scrubber read the head that had been deleted, and took that for damage. It now leaves such a head alone.

**Cost.** One more step of a snapshot, in wire format 10. Until the snapshot has arrived, the stale state is not there for `edgeward lost` to recover, should the whole quorum be lost.
A node whose partition has no such quorum keeps its state, and waits until there is one or it has room: that state may then be needed.
