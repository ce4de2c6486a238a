# Restores and copies risked items, and only warned

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** a review of the documents, which admitted it.

**How it showed.** Ada traded Bob her sword after a backup, and `restore --partition ada` gave her another. So did a whole restore beside newer partitions or other keyspaces, and one during which a restored partition traded with one that had yet to be. A copy of one end of a transfer delivered to the old keyspace, and a sweep during a copy destroyed the item. All exited with 0.

**Cause.** Only the records of transfers could stop a restore, and a finished trade leaves none. A copy was not checked at all. Each partition opened as soon as it was loaded.

**Fix.** Three rules.

- A trade raises the version of each partition that it writes. So a restore compares versions, and refuses if some that go back and some that stay have both changed (`sides.rs`). It names them. Copies, imports and `del --all` refuse to part the two ends of a transfer. `--accept-loss` goes on. `lost restore` already waits for `--confirm`, and now names its doubts without it.
- No partition opens until all are closed. That replaces the three turns in which trades, parcels and tickets were loaded.
- An import cannot close partitions, so it takes the transfer's own steps, with a key that stands in for the item (`stand_ins.rs`).

A restore also asks the root partition before it believes a node that denies level 3.

**Test.** `recovery::sides`, `recovery::copies` and `answers::a_transfer_outlives_an_open_range_delete_and_a_copy_of_it_is_warned_of`. No test has a node that lags behind `finalize`.

**Cost.** A restore reads each live partition once more, and its backup too. A small partition takes two commits, not one. All refuse until they are loaded. Versions do not tell a trade from any other write, so it also refuses where nobody has traded.

## What is left

A partition that the restore does not load can trade after it has been compared, or be born then. So can the other keyspaces of a cut, which are restored by runs of their own. Closing those needs a fence on whole keyspaces.
Below level 3, or in a salvage with trades, a partition that cannot be closed within the timeout is loaded after the others, since it may hold keys for one of them.

A program can still delete one end of a transfer, or let it expire. The result is that of the same deletion just before the departure, or just after the arrival. A node could refuse the deletion, but not the expiry (P62).
