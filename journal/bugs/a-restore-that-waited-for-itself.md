# A restore waited for partitions that it had closed, and left some unweighed

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a model that tested [an earlier fix](restores-that-only-warned.md) from outside.

**How it showed.**

1. A restore during trades emptied most partitions, failed on the rest, and could not be resumed.
2. With a match in a dark zone, it emptied the healthy zones' partitions and then failed.
3. `--delete-others` destroyed a traded item unasked.
4. An item was doubled unasked if another restore had closed its giver, or a new cluster had deleted it.

**Cause.** A partition is closed only once its holds have ended, and their closed decider refused every inquiry. The comparison tried only the names that were listed. It did not count those to be deleted, those that were closed, or any deletion under a foreign backup.

**Fix.** A restore keeps a partition's decisions and records, so a closed one now takes the steps that settle trades, and answers as it would once open. That is not so if a salvage's trades are yet to come. The first part announces those, and such a partition refuses as before. A run that finds closed partitions goes on past those that are held.

Every name that is to be loaded and is not listed is probed before the first change. The three kinds count as going back. From level 3 a closed partition tells a probe whether that restore closed it, so a repeat is not refused for its own work.

**Test.** The last four in `recovery::sides`, and the store's `a_closed_partition_settles_trades_unless_its_restore_brings_some`. The model of trades has no restores, so it has not checked this. No test resumes past a held partition.

**Cost.** One probe for each name that is not listed, and up to two for each that is closed. At level 3 one byte of a state's head has a third value. Below it, a repeat may need `--accept-loss`.

## What is left

A partition that has retired is not listed. Under a foreign backup it looks like a name that was never there. To tell them apart, a node must report its tombstone.
