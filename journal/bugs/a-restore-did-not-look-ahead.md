# A restore did not look at its transfers before it began

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a model that tested the recovery tools from outside.

**How it showed.** An item waited in its parcel because its destination was full. The restore erased the live destination, added the item to its image, and could never load the last part.
And `restore --partition` lost an item whose ticket was in the backup, or doubled one whose parcel was still live, and named neither.

**Cause.** Images were mended as they were loaded, with no regard to their size. A ticket with no parcel was passed over, and the partitions to be replaced were not read.

**Fix.** A restore mends every image once before its first change (`rejoin`). An item that does not fit stays in its parcel. Whatever a record shows and
cannot mend is a doubt, and stops the command until it is given `--accept-loss`. Neither of the two can be mended unasked:
a ticket does not say under which key its item arrived, and a parcel does not say from which it left. `lost restore`, which has been confirmed already, names them afterwards.

**Tests.** `a_player_is_not_rolled_back_unasked_if_a_record_shows_that_an_item_is_at_risk` and `an_item_stays_in_its_parcel_if_the_restored_destination_is_full`, in `recovery::cut`.

**Cost.** If any transfer is under way, the backup is read three times in place of two. A stale ticket can cause a refusal that was not needed.
