# Small partitions filled the room that all players share

**Who found it.** A review of [the line for large partitions](room-for-the-modest.md).

**How it showed.** Four players wrote 20 KB to each of many partitions, and a player who had stored two bytes was refused.

**Cause.** Between four times the reserve and twice, any partition could grow to 32 KiB. With the usual reserve, 16,000 of them used that up, which two accounts can have.

**Fix.** The size halves six times as that room goes, down to 512 bytes. It needs no count for each subject, which [would be a new format for every page](players-shares.md#what-is-not-bounded).

**Test.** `shares::a_crowd_with_small_partitions_leaves_room_for_a_modest_player`, which was expected to fail.
The test of the 32 KiB had its disks at the very end of that room. It now tries its start, its middle and its end, each with its own size.

**Cost.** A player's partition of 10 KiB stops growing 366 MiB sooner.

## What is left

About 250,000 partitions on a node still use it up. Any finite room has such a number. A registry's part for players holds about as many names, and takes dozens of accounts to fill.
