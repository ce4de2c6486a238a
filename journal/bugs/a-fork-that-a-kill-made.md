# A kill made a false fork for good

**Who found it.** One seed in 3,400, and then a tester on real nodes.

**How it showed.** A node was down while a partition ended and the catalog changed. It was killed just after its start. `status` then said that confirmed writes were lost, and the name's next generation ran on two copies.

**Cause.** A copy that could not be judged yet was logged as a fork. That this was only for now was in memory.

**Fix.** The fork is logged only with the verdict. Until then the disk has the slots of an ended generation, and a start that finds those judges them again, once it has heard half of its keepers and has their catalog.
A flag on disk would have needed a level. Judging every fork again would drop true ones.

**Tests.** `a_kill_leaves_no_fork_of_a_partition_that_was_only_deleted`. Every seed and story now fails if it ends with a fork that had no cause.

**Cost.** A node that is killed before its verdict, and then started with `bf22d2d2`, drops that copy unjudged.

## A tombstone that stayed

In seeds 677000313 and 677000431 a node never forgot a finished match. Both still fail on `bf22d2d2`, where a debugger showed this cause: the node made a fork for now as it heard of the end, and restarted. A tombstone with a log is never forgotten.
In seed 588000016 a node never caught up. A tester traced that to such a fork too, which kept a condemned disk from being replaced.
