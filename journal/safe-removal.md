# When may a node be removed, or an old disk deleted?

Removing a node tells every other that its disk is gone for good. Done early, that is a failure which
the operator caused; done early to a whole zone, it loses its `local` partitions. Deleting the
remains of a disk that was set aside is the same question about another member.

## Who can tell

- **The node itself** was the first idea: it is drained when it holds nothing. But the node that most
  needs removing is dead. And it knows neither of a partition that was created on it and never used,
  nor whether the directory still points to it.
- **The other nodes** know the moves under way, and the root and the directory's own partitions,
  which no directory lists. They know nothing of a partition that lives wholly on the nodes in
  question.
- **The directory** lists every partition, but hears of a move only afterwards.

So a removal asks both of the last two (`frontend/cluster/reliance.rs`). Each node's sweep counts its replicas
whose live intents name a member that is draining or gone, and says by which edition of the catalog
it counted. Only when all of those are zero is the directory scanned, since that is the costly part.

Both halves have been seen to matter. With a zone killed before its drain, no node that answered knew
of its 8 `local` partitions, and only the directory refused (`nodes_that_hold_the_only_copies_are_not_removed`).
And in two drains under load (18 nodes, 6,000 partitions), the nodes all said "none" while the
directory still placed 4, and then 23, partitions on them. Removing then would have left entries that
lead nowhere, with no tombstone to follow.

Those drains took 9 s for a node with 1,568 replicas, and 11 s for a site with 2,780, with no failed
request while they ran. That run still failed its checks: from about 20 s after the second drain,
requests timed out. The machine's load average had reached 221 on 32 cores and the load generator
itself ran 2.5 s late, so starvation is the likely cause, but that is not proven.

`disk prune` used to say "once no partition is short of replicas". That count comes from leaders, so it
reads zero for exactly the partitions that have no leader and need the remains. It now makes the same
survey, about the node's past incarnations.

There is no `--force` for a removal. Nothing is gained by one: a drained node costs nothing.

## The cluster's identity

The first configurations of the root and the directory are worked out from the founding nodes, so the
founders stay in the file for ever, and `Topology::amended` refuses any edit that would change
`cluster_id`. Two things came up on the way:

- Site IDs were positions in the file, so a site added to the first zone renumbered all later ones,
  and with them every pin and demand count in memory. Added sites are now numbered after the founding ones.
- A node with no hint for the root begins at its founding members. With those removed it would fail at
  once, and a peer's stale hint could keep it failing. Hints whose members are all removed are now
  passed over, and a search for the root waits for news rather than taking the quickest answer. It
  asks 24 nodes a round, so in a very large cluster that has just restarted it may take several rounds.

The test for this removes and wipes every founder, restarts the rest, and has a brand-new zone create
a keyspace and read everything back. Writing such tests also showed that a client whose first seed
was a removed node could not connect at all; a removed node now refuses to describe the cluster.

## Spreading onto a new node

The balancer moves leaders within a site, and a leader keeps its members while they work, so a new
site got no replicas at all unless clients were there. Recomputing every group from the new teams would
fix that, but one node more reshuffles every team, and so would copy nearly everything. Instead a
leader swaps its fullest follower for an added node of its zone that has a quarter fewer, closing part
of the gap each second. Founding nodes are left out of this, to keep their teams' dense batches.
These two were weighed, not measured against each other.
