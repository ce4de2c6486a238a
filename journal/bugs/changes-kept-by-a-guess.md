# A watcher lost its changes to a guessed time

**Found** by the audit's `no-agreed-time`, in one run of four. A tester reproduced it on real nodes, with two more forms, and a review found three more by reading.

## How it showed

A zone restarts while cut off, with clocks that are ten minutes slow, and a match is born and watched there.

| | |
|---|---|
| The links return | The watcher is told `changes_gone`, seconds after its last response |
| The match is deleted during the cut | A token that is older than the match is told that the deletion came before it |
| No fault, and a watcher is eight deletions behind | The same false answer |

## Cause

A leader with no agreed time stored its guess as if it were the time: in the end of a history, in the age of each chunk, and in the date of a deletion.
The first agreed time then found all that long past. `has_jumped` should have covered it, but it compares the new time with the disk's, and only the nodes that saw the jump know of it.
Apart from that, a history kept eight dates of deletions, and merged the oldest.

## Fix

One rule, from level 5: **nothing that is stored is dated by a guess.**

- A `Lease` is a time or a span. A leader with no agreed time asks for a span, which starts at the state's next agreed time. So does a partition's first lease.
- A chunk that is written without an agreed time has no date until then.
- A deletion has the time of its request ID, which another clock gave. If the node made that ID from the time reached, the `Date` says so, and is compared only with the time reached at which a watcher called (`Arrival`).
- Each deletion has its date in its own change. The head lists only the first of each chunk.

Telling every node of the jump was the other way. It needs no level, but a partition can move to a zone before that has heard.
Merging the deletions of one second was built first, and dropped: `iat` has fractions.

No node can date a deletion that has no ID of a client's while its own clock is fast. Later tokens can see that partition's past until the zone has an agreed time again.

## Tests

The store's `guesses`, the frontend's `arrival`, and the story `a_watcher_misses_nothing_when_slow_clocks_give_way_to_the_agreed_time`. The same story fails at level 4, and is kept as an expected failure.

## Cost

A command that has no agreed time takes 16 more bytes, and a watched deletion 8. A watch's answer searches one chunk more if its history holds a deletion.
