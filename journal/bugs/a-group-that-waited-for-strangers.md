# A new group waited for partitions and nodes that could not matter

**Who found it.** A tester of [an earlier fix](a-feed-that-a-thawed-leader-missed.md), which caused the first form.

| how `keyspace alter --feed` and `backup follow` stalled | cause | fix | test, in `recovery::feeds` |
|---|---|---|---|
| For a keyspace with f_d = 2, beside two dead nodes and a leaderless `local` partition | A node had one count of leaderless replicas, for all keyspaces | Its status also has the count of each, and those of other keyspaces are taken off | `a_leaderless_partition_of_another_keyspace…` |
| Beside a node that answers clients and hears no peer | Every node that answered had to have the change | Only those that the change can reach, peer by peer. The others count as silent, so they must lead nothing | `a_node_that_hears_no_peer…` |

**Cost.** A status is longer by the names of the keyspaces that have leaderless replicas. A node of `bf22d2d2` names none, so all of its count still holds the command up.
