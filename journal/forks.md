# The last guard: a true copy is not dropped for a revived group

## The problem

On nine real nodes at `0579043e`, a zone was put back to snapshots and revived a partition that had left it. The revived group elected in a
higher round. At the next honest restart the sound group heard of that floor, obeyed it, and dropped the only copy of a confirmed write.
The restart rule prevents the revival, but an operator's wrong word, or a mistake in that rule, would again turn two histories into a deletion.

## The options

| a floor carries | catches | why not |
|---|---|---|
| its own inherited slot and digest | a revived group's first leader | A second election inherits the revived group's own writes. If those outnumber the true ones, a chained digest proves nothing. This is the mistake `ForgettingAncestors`, and the model finds it |
| nothing: a member that a floor names neither as member nor as leftover objects | any revival | An old disk within the tolerance was told and has forgotten, and the list of leftovers overflows. Not built |
| digests at slots that lie ever further apart | forks of any age | Work and memory on each write. Not built |
| **its own, and those of the last three elections** | a revived group's first three or four leaders | Chosen. It is like Kafka's leader epochs |

Slots and digests still missed a likely case, which came to light while we wrote the test on real nodes. If the true group has elected once since the move, its commits
are from a ballot above the revived group's first, and the next heritage is too long to check. But a leader knows the configuration of every ballot that has led since its floor.
So each ancestor also has a 64-bit set of those, and a replica whose own floor is missing from it is forked (`IgnoringMissedFloor`).
That also keeps a last write whose commit a restart has forgotten. A review found that it did not cover the time before the first ancestor, so an ancestry now begins with the floor before that.

Floors alone did not do either. A revived leader that names the true copy as a member sends it slots before it raises a floor. That member skips the slots
that it has committed, votes for values that it does not hold, and applies later ones on top (`TrustingIntroductions`). So introductions carry the heritage too.

The opposite case is a group that goes back to before the partition arrived, and learns its own floor from the tombstones. It would have elected with nothing.
A candidate now checks itself against its floor (`LeadingBelowHeritage`).

## What a forked replica does

It learns the other floor and passes it on, so its own group stops and only one history serves. We did not let it stop the other group too: one node that comes back
after an operator has accepted a loss could then stop the root, and with it every command that mends anything.

Its record comes before the floor's in the log, since a start drops a log that its floor has passed.

## Cost and checks

Nothing is added to a write. A replica grows by 8 bytes, and after its first handoff or second election by 112 to 208 more. A floor's encoding grows by about 30 bytes for each ancestor.
Floors of disk format 9 have no ancestry, and are obeyed as before.

Every model, story, walk and seed fails if a replica is ever forked. Five more models, of up to about 50,000 states, and a story catch seven planted mistakes.

## What is left

A replica proves nothing if its floor is below the oldest ancestor, and what it knows to be committed ends below that one's heritage, or at it with the same digest. The digest of a log whose values are offloaded is not compared.
[Three rules for the first case were tried](losses-that-remain.md#a-fork-that-no-floor-shows), and the second takes damage.
