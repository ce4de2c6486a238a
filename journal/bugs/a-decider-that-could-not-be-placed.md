# A refused trade locked a key for good

**Found by** a model that tested the operator's tools from outside.

**How it showed.** In a cluster of one zone, trades between `local` and `regional` were rightly refused as `cannot_place`. Their node was killed meanwhile.
In two runs 5 and 6 of 12 players' keys then refused for ever, and so did every backup of `local`.

**Cause.** A holder's inquiry had to create the decider to leave its fence there, and could not place it.

**Fix.** Whenever no partition can be made for an inquiry, its fence goes into the directory, as it did for a keyspace that is being dropped.

**Test.** The story `a_hold_ends_although_its_decider_cannot_be_placed`.
In one rerun of the case all 12 keys could be read.

**Cost.** The name gets a tombstone, and refuses request IDs of that attempt's time as expired. A passing failure, such as a lack of memory, does that too.
