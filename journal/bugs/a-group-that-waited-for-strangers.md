# A new group waited for partitions that could not matter

**Who found it.** A tester of [an earlier fix](a-feed-that-a-thawed-leader-missed.md), which caused it.

| how `keyspace alter --feed` and `backup follow` stalled | cause | fix | test, in `recovery::feeds` |
|---|---|---|---|
| For a keyspace with f_d = 2, beside two dead nodes and a leaderless `local` partition | A node had one count of leaderless replicas, for all keyspaces | Its status also has the count of each, and those of keyspaces with another f_d are taken off | `a_leaderless_partition_of_another_keyspace…` |

**Cost.** A status is longer by the names of the keyspaces that have leaderless replicas. A node of `bf22d2d2` names none, so all of its count still holds the command up.

## A fix that was undone

The command also waited for a node that answers clients and hears no peer, as `bf22d2d2` does.

We counted such a node as silent, if the change could not reach it from peer to peer. The command then ended 0.4 s after the cut, where a frozen node's status holds it up for 2 s.
In one run of 13 the links were mended at once, a write to a new partition that the node had led was confirmed, and the group got nothing for 90 s. A loss is worse than the wait, so the fix was taken out.

The cause was [in the fix that stayed](followers-counted-under-another-keyspace.md), and is mended. So is [a way round the gate for new leaders](a-match-born-without-its-feed.md). The fix is therefore back, with its test, `a_node_that_hears_no_peer_holds_up_no_group_and_leaves_nothing_out`.
On real nodes we then cut off a node that led 68 partitions of two keyspaces, amid eight creations, added a group, mended the links at once and wrote through that node. In 24 turns the group missed nothing.
