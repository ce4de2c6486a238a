# A recovery did not wait for a zone that had once been given up

**Found by** a model that tested recoveries from outside, by reading.

**How it showed.** A zone was given up, came back, and later went dark. `lost restore` for another zone's disks judged partitions without it, although it might hold their last copies.

**Cause.** Fences stay for ever, and any fence excused a dark zone.

**Fix.** Only a zone that has not come back is excused.

**Test.** `lost::a_zone_that_was_given_up_has_its_return_recorded`.

**Cost.** None.
