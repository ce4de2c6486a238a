# One keyspace with f_d = 0 stopped all healing

**Who found it.** A model that tried to break [the last fix](a-forgotten-partition-of-one.md) on real nodes.

**How it showed.** An empty keyspace had f_d = 0. Two disks of a zone were put back, one after the other, and neither healed. After a plain restart a `local` partition refused.

**Cause.** The doubt was about partitions with one member, but the only place for it was the whole disk's standing.

**Fix.** The disk heals, and logs that doubt by itself. It then votes in no configuration of which it is the only member, until an operator vouches or no such keyspace is allowed in its zone. The record needs level 3.

**Test.** `a_disk_that_had_a_match_alone_heals_in_all_but_that` in the simulator's `standing`.

**Cost.** None that is new. Such a disk still shows as old, and refuses even new partitions with one member.
