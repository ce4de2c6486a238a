# Erasing a partition

## The problem

A game must be able to promise a player that her data is gone. After `destroy()` a value was still in six nodes' files four minutes later, and any restore brought it back.
It also stayed in the changes kept for watchers and feeds, in the results of writes that had read it, and in editions that restores had replaced.

## In the state

An erasure is a deletion that first drops the history, the feed's records and the results. Each reader already had a word for such a loss, so no SDK changed.

| option for the results | why, or why not |
|---|---|
| Blank the values in each result | It would have to load every page of results, up to 64 MiB, in one command |
| Drop them, and keep their IDs usable | A retry would write the values again |
| **Drop them, and refuse their IDs** | A restore does the same. A write that races the erasure may be left with an unknown outcome |

## In later restores

| where the erasure is remembered | why, or why not |
|---|---|
| In the partition and its tombstone | A whole restore fills a new edition, and a lost zone takes the partition with it |
| In a system partition | It survives those, but not the loss of the cluster, which is what backups are for. Each backup would have to carry the list, and an old one would lack it |
| By rewriting the backups | Every cut and trail would be read and written for each player |
| **In a note beside the backups** | It is wherever the backups are, and works in a new cluster. The operator must name the locations, so the command has no default |

A note has the version of the erasure and no time, so a name can be used again and no clock matters. Versions do not compare between clusters. A note that applied to all
of them could empty another cluster's partition of the same name, so the command only warns of such backups.

## On the disks

| option | why, or why not |
|---|---|
| Purge when an erasure applies | A node that the partition has left has its dead pages, and hears of no erasure |
| A key for each partition, which is then destroyed | The key would be dead bytes on the same disks, and every read and write would pay |
| **Every node purges all dead bytes once a day** | One rule, with no message and no new stored form |

Ordinary collection leaves a file of values alone until half of it is dead, and reuses the log's segments without blanking them. A purge empties every file that has any dead value.
The log cannot be cut inside a segment, so a still one writes empty batches, which every release reads.

**What went wrong.** The first test on real nodes waited for ever. A record about the node itself, such as a new catalog, changes no partition, so an idle node made no checkpoint for it,
and its segment was never cut. The first mend made one after 30 s of stillness, and the test passed. It failed one run in seven: a node logs the time every 20 s, so that rule never fired. A purge now asks for its checkpoints. The empty batches also counted as a busy log, and the segments grew with each purge, until they were cut as they filled.

## What it costs

One run each of the command against the demo, on a machine whose load was over 100: 0.75 s for a partition of one key, 0.93 s for one of 100 MB, and 4.6 s for 1,000 small ones.
A purge of an idle demo's node took about 11 s, nearly all of it the empty batches.

Not measured: a purge of a large disk, and what it costs the writes at peak. It keeps to the engine's pace, but each GiB of values that it moves rewrites all keys once.
