# One disk that had missed a correction of the clocks ended keys early

**Who found it.** A reading of [the fix](a-drained-zone-stopped-expiry.md#the-fix) that let a cut-off zone expire keys.

**How it showed.** All clocks were a week ahead, and were corrected while one node was down. Its zone then restarted cut off, with fast clocks again. A key with a minute to live went at once.

**Cause.** The time reached was the latest of any disk's. Nodes also logged and passed on what they had heard, so one restart put the wrong time on every disk.
And a step back was logged only with the next record, so for up to 20 s all disks had missed it.

**Fix.** A node logs and tells only its own count. Keys expire by the count that most nodes of the zone have, and of each other zone that it hears. A peer's time becomes a node's own only once most zones' clocks have passed it, so nothing changes after an outage of the whole cluster.
A step back is logged as soon as the catalog [allows for it](a-version-that-went-back-with-the-clocks.md), which takes a second or two. Tokens still go by the latest time heard, since a refusal can be retried.

| also weighed | why not |
|---|---|
| The earliest of all disks | One node that returns after a week would make every key a week late |
| Distrust a disk whose catalog lacks the last setback | That takes a root at the correction, and a node can have the catalog before it has the time |

**Test.** `nor_does_that_disk_among_clocks_that_are_all_ahead` in the simulator's `clocks`, with one restart and with two.

**Cost.** Nothing new is stored or sent. A zone with no agreed time expires nothing while most of its nodes are silent, and is late by as long as most of them were down.

## What is left

Most of a zone's disks can miss the correction, as when the whole zone is cut off from it.

1. Most of the zone ran for a week longer than the rest, and then it restarts cut off with right clocks.
2. Most of it ran under clocks that were a week ahead, the rest saw them corrected, and it restarts cut off with fast clocks.

Disks and clocks are the same, and so is the catalog unless a root served at the correction. The first must expire the week's keys (P62). The second takes an accepted time that was wrong, which the fault model assumes away.
