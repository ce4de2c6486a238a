# A roll left keyspaces out, and brought back what had ended

**Found by** a tester.

**How it showed.** With a lost directory, half of a second keyspace's players went back to the backup or were gone. A guest and a match that had ended before the backup came back with their gold.

**Cause.** Only the named keyspace was rolled before the rebuild, and names that were written off were not rolled later. A match whose registry was newer than the backup was never looked for. Any image above the backup's version was kept, and that is 0 for a name which the backup lacks.

**Fix.** All keyspaces are rolled first, with an empty image for each such registry. A name that the newest complete backup lacks counts only from a birth after that began, by the agreed time. The first record beyond any image corrects an older backup's date.

**Test.** `every_keyspace_is_rolled_before_a_lost_directory_is_rebuilt` and `what_had_ended_before_the_backup_does_not_come_back_from_the_trail`.

**Cost.** With a lost directory, every keyspace is held in memory at once.
