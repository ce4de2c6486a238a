# A rewind gave a partition an expiry that had been called off

**Found by** two testers.

**How it showed.** The rewind succeeded, and the player was deleted. Either the recorder's group had been removed for a while, or the hour with the change had been pruned.

**Cause.** A change of expiry makes no version, so its absence left no hole. Records from an earlier span of the trail were laid over a later backup.

**Fix.** Only the span in which the backup began is read for settings. The expiry must also be the one that the next record tells of, or that the partition has now. A moment in a span that has ended is a doubt, unless the recorder had noted that it was past it.

**Test.** `recovery::rewind_breaks::what_leaves_no_keys_is_no_doubt_and_an_empty_match_comes_back`, `an_expiry_must_be_the_one_that_the_next_record_or_the_partition_tells_of`, and `across_gaps_it_is_exact_or_it_refuses`.

**Cost.** A rewind asks each partition twice.
