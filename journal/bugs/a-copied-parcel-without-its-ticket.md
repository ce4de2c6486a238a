# A copy redirected a parcel that had no ticket

**Found by** a model that tested the restore fixes from outside. No release has it.

**How it showed.** `restore --into` left a destination alone, and redirected its parcel all the same. Both it and `import` could also write a parcel before its ticket. Finishing such a parcel destroyed the item.

**Cause.** Records were paired by what was to be copied, and written in any order. A parcel with no ticket counts as delivered.

**Fix.** A restore first closes the partitions that have tickets, which shows whether they will be loaded, and pairs only then. It opens them last. A transfer that an earlier run copied in half stays as it is, with the warning. An import writes parcels after all else.

**Test.** `recovery::copies`.

**Cost.** A copy's partitions that have tickets are closed until the end of its restore, which reads the backup twice more. Each image with tickets has one more part.

**Open.** By reading: a sweep removes a ticket whose parcel is yet to be written, during an import, or during a restore if the ticket's partition had trades under way.
