# Transfers in a copy

**How it showed.** Players were exported to another keyspace in the middle of a trade. Finishing the transfer in the copy delivered the item in the old keyspace, so the copy lacked it, and nothing had said so.

**Cause.** A ticket or a parcel names the keyspace of its other end, and a copy keeps values as they are.

**Fix.** `import` and `restore --into` count the records that name another keyspace, and warn of them. They do not rewrite them: a transfer may well be meant to cross keyspaces, and its other end may not be in the copy.

**Test.** `a_transfer_outlives_an_open_range_delete_and_a_copy_of_it_is_warned_of`, in `crates/cli/tests/processes/answers.rs`.

**Cost.** None.

## The warning was no fix

A model that listed the known bugs counted this as a loss. A ticket and a parcel that are both copied, and name each other in one keyspace, show that neither objection applies.
Such a pair now names the copy, and only the rest are warned of. The test is `recovery::copies`. An import keeps these records in memory, and writes them last.
