# The last copies of a lost directory were read only for their ends

What this left [has since been mended](../fault-model.md#what-was-mended-instead).

**Found by** a model, by reading.

**How it showed.** One of three zones was lost, and another lost two disks. Twelve partitions that were in no backup started again empty, and `lost restore` named none, although their entries were on sound disks.

**Cause.** The directory was rebuilt from the backups and from the nodes' own records of partitions.

**Fix.** The names in the best copy of each lost partition of the directory count too. They are written off and named like any other.

**Test.** `lost_directory::a_lost_partition_is_named_if_only_the_last_copy_of_its_entry_knows_it`.

**Cost.** One more read of those copies. An old copy may name a partition that has since been deleted.

**What is left.** Damaged copies are not read for this. A run that is killed after the directory has begun again, and before it is filled, loses those names. So does [the loss of every copy](what-a-lost-zone-takes.md).

A model that tested the fix from outside found that it misses a name that was deleted and used again. `Listed` keeps no generations, so `Ruins::names` takes a node's tombstone of the earlier use for the name's end.
The case `reused-name` shows that, on `559070fa` too.
