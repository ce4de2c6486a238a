# A resumed restore left an item in its parcel

**Found by** a rerun of an older case, on a loaded machine.

**How it showed.** A restore was killed as soon as a partition refused, and was run again without the other backup of its cut. The partition had a ticket in place of the item. The item was not lost: its parcel was still at the source.

**Cause.** Copies need an empty first part, and every image with a ticket had been given one. The kill came before the second part, which has the delivery. A run that lacks the source's backup must not deliver from a live parcel, since that backup may have the item at its old key.

**Fix.** Only a copy has the empty part. A run that lacks the other backup still loads the tickets that no earlier run reached, and warns that it lacks it.

**Test.** `repeats::a_restore_resumes_whole_if_only_one_run_has_the_rest_of_its_cut`. Without the fix it fails only if its kill falls between those two parts, which was not seen.

**Cost.** None.
