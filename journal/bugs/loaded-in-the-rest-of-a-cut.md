# A restore overlooked what was loaded in the rest of its cut

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a model that tried to break [an earlier fix](restored-once-stays.md) on real nodes.

**How it showed.** A cut of two keyspaces was restored, which revived a guild. Bob gave it his sword, and the cut was restored again with `--overwrite`. Both runs exited with 0, and the sword existed twice.

**Cause.** The cut's other keyspaces were judged by code of their own, which never counted what an earlier run had loaded. With `--delete-others` they were not judged at all.

**Fix.** One function, `staying` in `sides.rs`, names what stays in any keyspace.

The run for one keyspace delivers the items that were travelling, and that must not stop the run for the next. So in the rest of a cut, a loaded partition's records of transfers may differ from the backup's, and it may have one more key for each ticket that is used up.

**Tests.** `what_an_earlier_run_loaded_in_the_rest_of_a_cut_stays` and `an_item_that_one_run_delivers_does_not_stop_the_rest_of_its_cut`, in `recovery::sides`.

**Cost.** If clients write to one restored keyspace before the next has begun, that one needs `--accept-loss`, or the cut a new `--label`. A run with `--delete-others` now reads the cut's other backups, and must reach their keyspaces.

## What is left

Both are from reading. With `--delete-others`, a keyspace whose backup is not in the same folder is still taken to go back whole. And a partition is taken as unchanged if it has only gained one key and dropped a ticket that brought none.

## An item that a restore delivered

A model that tried to break the last fix found a gap, in four runs of four. A cut catches a ring on its way to a guild, and a restore revives the guild with it. The guild then swaps the ring for a sword of the cut's other keyspace.
The whole cut is restored with `--overwrite`. Both runs exit with 0 without `--accept-loss`: the sword exists twice, and the ring nowhere.

`is_as_loaded` allows as many extra keys as there are used tickets, so any key, or none, passes for the delivered item. It should demand the parcel's own key and value. That has not been tried, and there is no test.
