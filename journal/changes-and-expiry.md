# Changes and expiry cost nothing until they are used

## Changes

A watch must resume at any later leader, so a partition's changes are replicated state, in pages
like the rest. They are cut and trimmed by size and by the log's clock, never by a seal, so every
replica gives a watcher the same answer.

Should every partition keep them? Measured as in [pages and hashing](pages-and-hashing.md), over
10,000 partitions:

| | apply, ns | seal, ns a write | saved, B a write | memory, B a partition |
|---|---|---|---|---|
| no history | 863-1,051 | 106-129 | 141 | 16,025 |
| history | 1,609-2,055 | 261-281 | 424 | 26,983 |

That is nearly twice the time and three times the bytes, so history is kept only while a
`KeepChanges` command's lease runs. We also considered a short history for everyone, so that "scan,
then watch from that version" would usually work at once. We did not build it: a few kilobytes last
under a millisecond on the busiest partitions, so it would work in a test and fail in production.
With none the rule is simple. Open the watch, then scan. A client that does it the other way round
may be told `ChangesGone`, but its watch has started the history, so its second scan holds.

## Expiry

Only the clock in the log decides. Each command that carries one first takes a step of expiry, which
is a version of its own; reads look at no clock. While nothing is due that costs two comparisons.

The usual index is a second map, ordered by deadline, which doubles the work of every write with a
time to live. We keep only each leaf's earliest deadline, in the head. A step loads the leaves that
are due, which it must do anyway to remove their keys. The price, not measured, is a pass over the
list of leaves for each step, and over one leaf whenever its earliest key goes.

A step removes at most 256 keys. A transaction cannot add more, so writes cannot outrun expiry. Which
256 must not depend on how a replica's leaves are cut, so they are the first in the keys' order, not
the longest overdue.
