# Three disks that were proved old healed from each other

**Who found it.** A tester.

**How it showed.** A zone's disks were put back, and passed while the one keeper that knew was paused. It woke, and proved all three old. Each was current again 35 ms later, and served without confirmed writes.

**Cause.** A run's word that it is current could be taken back by a late keeper, but its mates kept that word for good. They were cleared by it, and healed by it. A late neighbour's watermark left them cleared in the same way.

**Fix.** Word that can still be taken back names the silent node as a gap, as it already did for neighbours. An old disk goes only by word with no gap. A sealed run names no keeper, since none can have more of its last run.
No format changes, and an asker of `bf22d2d2` already heals only on word with no gap.

| also weighed | why not |
|---|---|
| Forget the reports at the verdict, and ask again | The verdicts come apart. Each disk heals from those that have yet to hear theirs |
| Say nothing until every keeper has answered | A restart in a cut-off zone would wait, although no disk is old |

**Tests.** The model `late_verdicts` runs three real `Neighbours`, and catches the lack of either half. The story is `a_zone_that_a_late_keeper_proves_old_does_not_heal_from_itself`.

**Cost.** An old disk neither votes nor heals by a mate that has rebooted since one of its keepers died, or has restarted since a node of its zone did. That lasts until the dead node starts or is removed, or an operator vouches. The other members serve meanwhile.

**What is left.** The disks serve from their start until the late verdict. That is a limit of the fault model.
