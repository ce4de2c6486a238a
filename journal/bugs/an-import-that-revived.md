# An import revived a partition that expired just then

**Found by** the model that wrote it, by reading.

**How it showed.** A partition expired between two writes of an import. The second revived it, with no expiry.

**Cause.** Writes depended on a key only in the last minute, and were sent bare if that key had gone and the importer's clock showed time left.

**Fix.** Every write to a partition with an expiry depends on a key. If none is left, the expiry is set again first. Within ten minutes of the end, even the first write depends on a key that is put before the expiry.

**Test.** `imports::a_partition_that_expires_between_two_writes_of_an_import_does_not_live_for_ever`.

**Cost.** One read for each later window of such a partition, and one more write near its end.
