# Ending a generation: deleted partitions, and lost zones

## The problem

Two things must end a partition while its name lives on. A deleted one stayed as an empty husk with a
leader for ever. A `local` one whose zone is gone can never be elected again. In both cases, versions
must not go back, old request IDs must not apply again, and the old members must not answer.

## A vacancy between generations

Our first plan was to publish generation g+1 with a real configuration. For a deleted partition that
only makes a new husk, and for a lost one it shows clients an empty partition before the restore.

So g+1 is a **vacancy**: a floor whose configuration names nobody. The protocol needed no change. Every
node that learns it is a non-member, drops its data and keeps a tombstone; nobody can stand in it. The
directory answers reads from its charter, and a write creates g+2 by the usual path, near the writer.
A lost partition's charter makes g+2 begin closed, until its restore ends.

Retiring commits a command that freezes the state *before* the directory is told. Otherwise a leader
that is cut off goes on reading "empty" while the next generation takes writes.

**Versions after a loss.** Nobody knows the last version that a client saw. Adding a large constant
fails once a backup from another cluster has raised the version unseen. The new generation starts at
the count of microseconds since 1970, which no partition outruns, and which JSON can still hold.

## Which partitions are lost

The directory is wrong both ways: it lists some that have just left, and misses some that have just
arrived. We ask for every partition, and judge the silent ones by the survivors' floors and intents.

We first wrote off a partition that was caught mid-move like any other. But the zone that it was
leaving often still has every acknowledged write, and the vacancy deletes that. In one run with 48
partitions commuting, all 5 that were lost had such a copy. So `lost salvage` saves those copies as a
backup, and `lost restore` refuses until it has been given one at least as new.

## Fencing

A single note in the catalog is not enough: a zone that returned between the note and the write-off
would ask the directory, be told that all is well, and serve for ever. So the fence is put up first and
*settled* last, and only a directory read made after that counts. The answer is kept in the partition,
so the zone can later elect on its own again.

## What the simulator found

It gives up a zone while five partitions move in and out, and heals it at various steps. The first
version passed its tests against real processes, and had these faults:

| found | in | fix |
|---|---|---|
| a zone whose nodes were all removed panicked on its return | the first 60 seeds | a removed node falls silent |
| a node that knew of the fence forwarded to one that did not, which learned of it before replying, so the stale answer passed as current | 4 of 1,000 | a forward names the fence that its receiver must know |
| a zone's registrar kept pointing into the dead zone, and the search failed without ever asking the directory | 4 of 1,000 | ask the directory before giving up |
| a late hint changed the entry, the write-off was rightly refused, and the partition stayed lost | 1 of 4,000 | judge it again |

Two more were found by reading the code. Each now has a scripted test.

- A partition was moving out of the lost zone. When that came back, a survivor won with its votes,
  rightly held all requests, and raised the floor. It died before the directory answered. Its successor
  needed no vote from behind the fence, so it knew of no doubt, and acknowledged writes to the replaced
  generation. Now a leader that is in doubt for its voters' sake leaves the floor where it is.
- A removed node wrote nothing, because its boot check never ends. Restarted and cut off again, its zone
  had forgotten the fence and served. A removed node now writes without the check: it never votes again.

With the leaders' check of the fence switched off, 51 of 60 seeds fail.

Random runs are weak on retirement. With reads allowed on a retired partition, 2,000 seeds noticed
nothing, although a name was used again 231 times in them: the window is one round trip. So scripted
tests strike at every 8 ms of a retirement, and those catch it.

## Left as it is

Tombstones and the directory's entry are never removed. A partition does not retire while a past
member has still to be told of a move, because only its leaders keep that list.
