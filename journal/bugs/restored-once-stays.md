# A restore overlooked partitions that stay

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a model that tested restores from outside.

**How it showed.** With no fault and no `--accept-loss`, each of these doubled a sword and exited with 0.

1. Ada was restored by name. Bob gave her his sword, and both were restored by name.
2. A plain restore revived Ada. Bob gave her his sword, and it was repeated with `--overwrite`.
3. A keyspace that `--into` had filled traded with another, and was restored again.
4. Bob gave his sword to a newer name in another keyspace of the cut, and both were restored without `--delete-others`.

**Cause.** The [comparison](restores-that-only-warned.md) put three kinds of partition on neither side, or on the wrong one: those that an earlier run had loaded, those beside a copy, and all in the rest of the cut.

**Fix.** A partition goes back only if this command has yet to replace it, or would if given the rest of its cut. All others stay (`sides.rs`).

Nothing records the version at which a partition was loaded, so its keys and values are compared with the backup's. Counting every such partition as changed would have refused the `--overwrite` that a plain restore advises.

The three kinds count only if the run surely has a partition left to begin. A restore closes all before it opens any, so a run that resumes beside loaded partitions has none, whatever clients have done to those.

**Test.** Four in `recovery::sides`, from `a_partition_that_an_earlier_run_loaded_stays` on. A fifth checks that a repeat needs no flag.

**Cost.** Up to two probes for each changed partition, and one more reading of the cut's other backups and their partitions. More restores need `--accept-loss`: one that overwrites a copy beside any keyspace in use, and one without `--delete-others` whose cut's other backups are missing, or whose other keyspaces cannot be reached.
Below level 3, so may a resumed one that had failed to close a held partition, if clients have since changed those that it loaded.

**The check.** A second model read two changed tests. `a_restore_resumes_whole_if_only_one_run_has_the_rest_of_its_cut` is as strict: it demands the refusal before it gives the flag, and resumes without it.
The audit's `lost-matches` (`9060daac`) judges as strictly, and still gives no `--accept-loss`. A second try no longer overwrites the first one's copy, which was never its subject.

## What is left

Each keyspace of a cut has a run of its own, and the first cannot know whether the others will follow, or with which flags. Once it has ended, the item exists twice, and no refusal of the next run would mend that. It takes one command that restores a whole cut.

The second story across two keyspaces took [another fix](loaded-in-the-rest-of-a-cut.md).
