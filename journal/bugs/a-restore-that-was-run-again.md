# A restore that was run again destroyed data, or did nothing

**Found by** two models that tested from outside: one the recovery tools, and one the bugs of other systems. Every run exited with 0.

| how it showed | cause | fix |
|---|---|---|
| A resumed restore skipped three keys | Delivered items moved the parts' bounds, and only one run had the backup with the parcel | The backup alone divides an image. Each ticket has a part of its own, and a run delivers afterwards what an earlier one could not |
| `--delete-others` deleted again what clients had written, if the first run had finished no partition, or all had retired | It inferred an earlier run from the partitions that were listed and done | The catalog records that the deletions are over. Each deletion is itself a restore, so it has the mark too |
| After `keyspace drop` a restore loaded nothing | Tombstones keep marks | The mark includes the catalog version that created the keyspace |
| Going back to a saved fork doubled an item | Deleted images were passed over | They are loaded as deletions |
| `--delete-others` could not delete a half-loaded partition | It used a client's delete | The same |

**Not chosen.** Beginning a half-loaded partition afresh: two runs at once would overtake each other for ever. A file of progress beside the backup: that store may be read-only, or a copy.

**What is left.** A run that is killed amid its deletions has no list of them, so the next also deletes names that are new since. Nothing has been loaded by then, so those may hold the backup's items.
The catalog's two records wait for level 3.

**Tests.** `recovery::repeats`, and `recovery::salvages` for a deleted image.

**Cost.** A restore with `--delete-others`, or into a keyspace that is not built in, needs the root partition. The catalog keeps up to 300 bytes more for a keyspace.
Each ticket takes a commit. The watchers of a deleted partition get `changes_gone`.
