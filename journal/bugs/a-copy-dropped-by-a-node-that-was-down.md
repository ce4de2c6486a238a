# A node that was down during a restore dropped the only copy

**Who found it.** A tester.

**How it showed.** A node went down, and its partitions moved to a zone that was then lost and restored from an older backup. The node started, and deleted the only copies of the later writes.

**Cause.** A copy was kept only if the write-off named the node's own zone.

**Fix.** It is kept after any write-off, unless the recovery has said that it saved this copy.

**Test.** `a_node_that_was_down_when_another_zone_was_given_up_keeps_its_copy`.

The simulator's seeds then found a second form, which had passed for harmless. The zone comes back between the operator's survey and the write-off, and a surviving zone takes the partition and confirms writes. Those were dropped, and are now forks.
The simulator's operator now tells the survivors that their copies are saved, as the real one does, and releases forks while a restore waits for them.

**Cost.** Such a node has forks to release. A partition that is restored onto a majority of them has no leader until then.

## After the restored partition has retired

A node that stayed down until the restored partition had been deleted heard only of an ordinary end, and dropped its copy. That was known by reading, and the simulator showed it.

A write-off takes two generations, and makes the name's versions leap to the time in microseconds. Every later floor still shows both, so a copy that meets such a floor is kept.
To name the loss in every later tombstone would have needed a level, and an older directory would have left it out.

**Test.** `it_keeps_that_copy_even_if_the_restored_partition_has_retired_since`.

## A leap with no loss

A reader saw that any restore makes such a leap. So after a whole restore, a name that was deleted twice while a node was down could leave a false fork there.
Every write-off also leaves a fence in the catalog for good, so the leap now counts only in an edition that has one. Until the node has heard its keepers and has their catalog, the copy is forked for now.

**Test.** `a_name_that_was_deleted_twice_after_a_restore_leaves_no_fork`. It also passes when the fence is not asked for, so it does not guard this fix, and the bug is known only by reading.

**Cost.** Such a false fork can still come in an edition that has had a loss as well.
