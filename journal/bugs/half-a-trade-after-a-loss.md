# `lost restore` can leave half of a trade

**Who found it.** A review. It is open, and this argument has had no second reader.

**How it shows.** Ada, in zone Z, gives Bob her sword after the last backup, or in the moment that the recorder has yet to get. Z is destroyed. After `lost restore` both have the sword, and the command names the trade.

**Why no recovery can mend it.** Both are in a keyspace with f_z = 0. Z is cut off just after the trade, and then destroyed. Take two histories, in which Ada's backup has a sword.

1. The trade takes that sword.
2. The trade takes that sword, and during the cut she buys another, under the same key.

Nothing that is left differs, so any state that the command makes lacks a confirmed write in one of them. P96 allows that. It could still make the trade whole or absent, in three ways:

| way | what stands against it |
|---|---|
| Undo Bob's part | He may have sold the sword since. Undoing that too loses confirmed writes of partitions that were never lost, against P1 and P96 |
| Store Ada's part with Bob's, and apply it to her backup | It was made for a state that is gone. If a lost write had earned the gold that it spends, she is left with less than none, which no history had. Each trade would also store every part in each other zone, for as long as any backup is kept |
| Refuse to restore her | Her partition then serves nothing, and half of the trade is still all there is |

**What was tried.** Nothing was built. A partner that still holds its keys [finishes the trade](../../docs/running/lost-zone.md), and a keyspace with f_z = 1 loses no part.

**Test.** `rolled::open_bug_a_trade_stays_whole_although_one_part_was_lost_unsaved`, an expected failure.
