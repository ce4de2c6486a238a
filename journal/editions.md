# Editions

How the nodes replace whole keyspaces at one moment. [Two kinds of restore](two-kinds-of-restore.md) says why, and has the command's side.

## The problem

One change of the catalog can bind `local` to `local@17`. But a node may be frozen across it, wake with the old catalog, and serve from what it remembers.
A trial had shown that for a fence and for a drop's close: a thawed leader confirmed 10 writes of 10 behind a flag that both its mates knew.
It can also find a name absent, or create it, in a directory that knows nothing of editions.

## The options

| to stop an old edition | verdict |
|---|---|
| A flag in the catalog | Every node would have to answer, 960 of them at full size. The model finds the write of a thawed leader in 14 steps |
| A lease on the catalog | A zone that is cut off would stop serving, and a clock would decide safety. Not built |
| **A seal in each partition's log** | Built. A leader confirms nothing without a quorum, so it meets the seal whatever its catalog |

| to stop absences and creations | verdict |
|---|---|
| A second read, of a marker, after each lookup that finds nothing | It doubles the time of every first write. Not built |
| The directory's leader refuses by its own catalog | Any follower may lead next, with any catalog. Not built |
| Seal each registry like a partition | Its entries must still move and retire, and a tombstone there would still say "finished". Begun, and dropped for the next |
| **A marker key, which a creation tests and a lookup reads together with the entry** | Built, for the directory and the registries alike. It costs one more condition, and one more key in a read |

## What the code knew better than the design

| the design said | what we found |
|---|---|
| If the unused target has entries, lift the markers. | A paused run's lift can come after a later restore has published, and its marker after its own lift. Each write now names a turn. The model finds both orders without that. |
| Every new keyspace is a new edition. | A name that was dropped at level 3 has tombstones under the plain name, so a numbered edition would have begun again at version 0. A name's first edition stays plain. Only a drop at level 4 has the next one numbered, and begin at the time. |
| A failure before the seal changes nothing. | A run that is killed while it checks an unused target leaves markers. The next restore lifts them, and so does dropping its edition. |
| Publish only above every sealed version, or load afresh. | An old edition whose versions are ahead of the time outgrows each fresh load by its next write. The second time it is sealed first, and loaded while clients wait. |
| The edition refuses IDs from before its publication. | If the clocks were ahead then, that refuses every write until they get there again. It refuses none while its publication seems yet to come. |
| Names are resolved in one place. | So they are, but "no such keyspace" was checked against the root by the stored name. A node that had missed a creation would have denied it for good. It now fails retryably. |
| | A directory or registry that is rebuilt must get its markers back. A partition that was written off is not restored into a sealed edition, since it would come back unsealed. |
| | Once a drop has deleted the tombstones, a replica on an old disk finds no entry. It takes that for the end if its edition is gone. |

Two restores of one name are not queued: the later abandons the earlier, and takes over its sealing if it has all the same keyspaces. So a name's binding cannot change under a hidden edition, and publishing needs no comparison.

We guessed wrong that a name's binding could go with its last edition. Edition 0, if it was still kept, would then have been published again.

## How it is checked

| check | what it found |
|---|---|
| A model of two restores, an operator who abandons them, late writes to the directory, and clients with any old catalog: about 7,000 states for each of three pairs of flags | Nothing, and each of its seven planted mistakes |
| One in four of the simulator's seeds with trades | In 200 seeds, one seal waited for 90 s. Under lasting overload every hold counted as stuck, and new ones are not refused for the sake of a request that waits for those. A flag in the leader was not enough: in one more seed the partition moved five times a second. Leaders now take no hold once their catalog says that sealing has begun |
| `recovery/drawn.rs`: six restores a round, with drawn flags, killed, paused, raced and repeated, while nodes fail | A doubled item, in 3 of its first 21 rounds: see below. After that, nothing in 200 rounds |

**The doubled item.** A chest gave its items away and was deleted. A whole restore of a later cut left its name with no entry, whose sum of trades was zero. An older backup of the chest, from before any trade,
had that sum too, and went back in place unasked. Each rule was right alone. A name without a sum now begins with a hash of its edition's first version, which also covers a dropped keyspace and a rebuilt directory.
Saving tombstones in backups would have been exact, but it would carry every deleted name into every edition.

The test was also run with three mistakes planted. They are in `78460845`, which [is not shipped](paths-not-taken.md).

| mistake | rounds that failed | how |
|---|---|---|
| No seal | 5 of 5 | The old edition took a write |
| Keyspaces are published one by one | 5 of 5 | Items were lost and doubled |
| A tombstone has no sum | 8 of 20 | A deleted chest came back in place with items that it had given away |

Counting items alone would not have found the first. What an old edition takes is never seen again, so the test asks it as a stale node would.

## What it costs

- A write that is under way across the publication ends as `RequestIdExpired`, even if none of its attempts applied.
- A drop leaves a few dozen bytes in the catalog for its name, two keys in each partition of the directory if it was replaced, and the nodes' own tombstones.
  Players do not get their share of names back.
