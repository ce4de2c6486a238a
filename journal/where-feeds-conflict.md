# Two conflicts among the promises of watches and feeds

Each was listed as a bug. We looked for a fix, and found that the promises cannot all be kept.

## A token from after a deletion

Ada's partition has her address at version 5, and is deleted at 6. A token with a later `iat` then watches after 4. Take two histories.

1. Ada's watcher was behind, and has renewed its token. P58 says that it is not told `changes_gone`, so by P56 it gets version 5.
2. The name has a new owner, with the same subject and rules, who has guessed a version. [The tokens' reference](../docs/reference/tokens.md) says that it does not get version 5.

The node has the same partition, the same claims and the same call in both. Its answer has the address or lacks it, so one history is wronged. We keep the one that protects the data, since the other is mended by a snapshot.

| tried on paper | why not |
|---|---|
| Begin at the deletion, with no error | A copy would end up right, but the watch skips changes in silence (P56) |
| Give the changes without their values | The keys and times are erased data too, and a blank value is a wrong one |
| Go by the connection's first token | A watch outlives connections and nodes (P56), and a gateway has one for many players |
| Give each watcher a signed cursor | That tells the two apart. But `after` is a plain version in every released SDK, and such a call must go on working |

`crowds::only_a_token_from_before_a_deletion_is_given_what_it_erased` shows both sides.

## A group that nobody reads

P73 says that nothing is left of a match after a few minutes. P170 says that each group gets its changes, or a gap that names it, however late.
Take two histories with different matches, which end while a group is away. If nothing is left of them the cluster is the same in both, so what it gives the group lacks the matches of one.
So something must stay for each name. The same holds for a dropped edition, of which P149 leaves nothing.

What stays is bounded: beyond the budget a partition sheds its changes, and keeps its head and a gap. A tombstone that owed the gap would be smaller, but it would still be left.
To remove an idle group unasked would keep P73 and lose records, so the operator does that. The drop names the group.

`open_bug_a_deleted_partition_retires_beside_a_group_that_nobody_reads` shows it, and `changes_go_once_every_group_has_them_and_a_deleted_partition_waits_for_that` holds the other side.
