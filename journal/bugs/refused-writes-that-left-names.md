# Refused writes left partitions

**Found by** a model that tested a live game from outside.

**How it showed.** An `issue` that failed as `not_an_integer` left a live, empty match. Such a transaction, or a put with an ID from the future, left a chosen name for good.

**Cause.** The partition was created before its first write was judged, and began as deleted only if that write had conditions.

**Fix.** Any transaction that would fail on an empty partition creates a deleted one, which keeps the result and retires. An ID from the future, and a match's first write that is rejected, create nothing. [The registry records the rejection](what-a-registry-remembers.md).

**Test.** `first_writes::a_refused_write_leaves_no_name` in the simulator.

**Cost.** The first write of each partition is tried once more, in memory.

## `ls` still listed the name

It did so until the result expired, as for any deleted partition. The directory knows that a partition began as deleted, but not whether it has been written since.
So `ls` has the node [ask](../../crates/server/src/frontend/cluster/unwritten.rs) each such partition, for up to half of a page's time. One that does not answer is listed.
Test: `ls_leaves_out_a_name_whose_only_transaction_failed`. It costs `ls` a read of each partition that began with a failed write or a trade. Backups, drops and the console list as before.
