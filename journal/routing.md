# The node that was asked stays in charge of a request

## The problem

Partitions move 500 times a second, so every hint is soon stale. Following tombstones from one old
home to the next costs a long round trip for each move since the hint was made. Passing a request
along has a subtler cost. A write from the players' new zone reaches the old leader just after the
handoff, is passed to the heir, and its answer returns the way it came: two long round trips, where
the target allows one.

## What we do

Only the first node forwards. Every other node serves the request, holds it during an election, or
sends it back with a hint, marked as fresh or not.

1. A fresh hint, from a member of a live intent, is followed.
2. A tombstone's is only kept as a last resort. The node asks its zone's two *registrars* for the
   partition, which leaders keep informed, and then the directory.
3. If the leader cannot be reached, a member is asked to relay, once. That gets round a partial
   partition, and parks the request where the election will be won.

## What a caller may conclude

"Not applied" is a promise, and it was the easiest one to break here. A request carries a count of
the attempts that are still out there, and any failure but the partition's own verdict becomes
"outcome unknown" while that is above zero. Frames carry sequence numbers for the same reason: a
duplicated forward could be refused once and applied once. Protocol messages need no such care.

Likewise "this partition does not exist" is a read. Only requests that were waiting *before* the
directory was asked may be given that answer.

So is "there is no such keyspace", which we had missed. A node went by its own catalog, unless a peer had shown a newer edition, and
the audit twice got that final error for a keyspace whose creation had been acknowledged. Now the node first reads the catalog from the root
partition, once for all requests that wait. The price is that a mistyped name gets a retryable error in a zone that is cut off.

## Creation cannot guess

A first floor names disks, not nodes, and at first could not be taken back. Had a far node filled in the
incarnations that it last knew, a zone with replaced disks would get partitions that nobody could ever
be elected for. So a node of the partition's own zone creates it, after hearing from each member or
giving up on it.

For the same reason the directory's own first floors, which every node must work out alike, name
founding disks, and only an explicit `edgeward disk found` makes one. We first meant an empty folder to
ask its zone whether it had been seen before. A zone that lost all its disks would have agreed that it
had not, and voted as its old self with nothing in its memory.

## A creation must be finished

[The audit](independent-audit.md) left two names dead for good, with never more than one disk lost at a time. Their creators had put a
first floor in the directory, and timed out before any member heard of it. With no replica there was no leader, so nothing repaired
the floor as its disks were replaced one by one, minutes apart. No write was lost, since none had been acknowledged.

- *Giving such an entry up* is not safe: the one member that is left may have missed a commit.
- *Having the creator insist* fails in the very case, which is that the creator has died.
- *Remembering recent creations at the directory's leader* fails when that leader changes.

So a first leader now reports to the directory as every later one does, and the directory's leaders read through their entries for any
that still hold a first floor. It costs a second directory write for each new partition, and a pass every ten seconds or so while the
directory changes. A directory at rest is not read.

That was not enough, and the patrol has [given way to a confirmation](confirmed-creations.md), which makes giving up safe after all.

We had thought of creation as one write. It is two steps on different nodes, and nobody owned the gap.
