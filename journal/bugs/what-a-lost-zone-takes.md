# Two things that a lost zone takes with it

A review of the documents listed both as bugs. No recovery can mend them if the zone was cut off, or went before its next message could leave. The proofs show no more than that.

## The end of a match

A match is born in zone Z, in a keyspace with f_z = 0, and is backed up. Z is then cut off. In one history a client in Z ends the match, which Z must confirm alone (P37). In the other the client is idle. Then Z is destroyed.

No message has left Z since the cut, so the other zones and the backup are the same in both. The match must stay finished in the first (P71), and come back in the second (P96). `lost restore` keeps the data, and says of each match that it may have finished.

Checked by a model that did not write it: the proof holds only if Z was cut off from the match's end until its loss, since a connected zone could send an epitaph, as it does for a match that was born elsewhere. [That was tried, and undone](an-end-that-stayed-at-home.md).

## The name of a partition

With two zones, each partition of the directory lives in one. Z is cut off. In one history a client in Z creates a name whose entry is in Z. In the other it creates another such name, or none. Then Z is destroyed.

Again nothing else differs, so no command can name the partition. Nor can it refuse that name alone: it would have to refuse every unused name of those entries, for good.
What can be kept is that its [versions are not used again](names-in-no-backup.md).

A creation could wait for the other zone instead. Then neither of two zones could create any name while the other is dark. That was not tried.

Checked by a model that did not write it: the proof holds only for names that were created during the cut or just before it, since the other zone could be sent each name afterwards, with no creation waiting for that. For older names this is an open bug, unless [a copy of the entry is left](entries-dropped-unread.md).

We built that copy. A leader that had confirmed a creation put the name in the neighbouring partition of the directory, and deleted it at retirement. `lost restore` then named all of 12 partitions.
It is not in the product. It was sent once, so it missed every name that was made while the other zone was away, however long ago. It also adds a write among zones to each creation, and takes room from players' shares.
Neither was measured, and it saves no data. A whole fix has each partition of the directory send its own entries, until they are acknowledged.

**The fix for older names.** [Nodes of other zones follow each such partition of the directory](../copied-names.md), and `lost restore` reads their copies as it does a salvage's list. That entry has the cost.
The tests are `copied_names::a_partition_is_named_although…` and `it_is_named_if_its_entry_went_with_its_home…`. The proof above covers what is left.
