# An engine with a damaged table stopped saving

**Who found it.** It was left over from [the manifest's overflow](too-many-runs.md).

**How it showed.** A table that parity could not mend stopped all compaction. After 255 flushes the disk took no saves, although a group needed it.

**Cause.** Every compaction of fresh tables read the damaged one too.

**Fix.** Once a start has failed to mend it, every 63rd flush first merges the fresh tables among themselves. We had thought that the library allowed no such strategy, but it exports `PullDown`, which can pull level 0 into itself.
The result is listed as the newest run, so it must not run beside a flush. The flush does it.

**Test.** `runs::an_engine_whose_table_cannot_be_mended_goes_on_saving`, which also reads a deleted key and an old one afterwards.

**Cost.** Such a flush rewrites all keys that were saved since the damage. No room is reclaimed, as before.

## What is left

The damage can be in one of the fresh tables, of which there are up to eight. `MoveDown` could put those out of the way, but leaves a lower level with several runs.
The levelled strategy takes each such level for one run, and would move newer keys beneath older ones. `bf22d2d2` would do that to a disk that went back to it, and the engine knows nothing of the cluster's level.
