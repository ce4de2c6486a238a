# A node that was down during a restore dropped the only copy

**Who found it.** A tester.

**How it showed.** A node went down, and its partitions moved to a zone that was then lost and restored from an older backup. The node started, and deleted the only copies of the later writes.

**Cause.** A copy was kept only if the write-off named the node's own zone.

**Fix.** It is kept after any write-off, unless the recovery has said that it saved this copy.

**Test.** `a_node_that_was_down_when_another_zone_was_given_up_keeps_its_copy`.

The simulator's seeds then found a second form, which had passed for harmless. The zone comes back between the operator's survey and the write-off, and a surviving zone takes the partition and confirms writes. Those were dropped, and are now forks.
The simulator's operator now tells the survivors that their copies are saved, as the real one does, and releases forks while a restore waits for them.

**Cost.** Such a node has forks to release. A partition that is restored onto a majority of them has no leader until then.

**What is left.** A node outside the lost zone that stays down until the restored partition has been deleted, and has retired, hears only of an ordinary end.
