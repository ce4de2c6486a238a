# `lost restore` can leave half of a trade

**Who found it.** A review. It is open.

**How it shows.** Ada, in zone Z, gives Bob her sword after the last backup, or in the moment that the recorder has yet to get. Z is destroyed. After `lost restore` both have the sword, and the command names the trade.

## The first argument did not hold

It took two histories that differ in a write of Ada's *after* the trade. A model that had not written it found that this shows only that a write is lost, which P96 allows. Her backup with the trade applied is a true past state in both.
So storing each part with its partners would have mended both histories. What stands in the way is a write *before* the trade.

## The proof

Both are in a keyspace with f_z = 0, so Z confirms Ada's plain writes alone (P37). Her backup has a potion, a shield and no gold. Take two histories:

1. She sells the potion for 100 gold, in one plain write. She then pays Bob the 100, in a trade. He spends them.
2. The same, but she sells the shield.

Z is destroyed before a recorder has the sale. Let the trade's parts even be stored in every zone: what is left is the same in both. A recovery can give her four things.

| state | why it is wrong |
|---|---|
| The backup, with Bob as he is | The trade is half applied |
| The backup, with Bob taken back too | That loses confirmed writes of partitions that were never lost, and of all who have traded with them since (P1, P96) |
| The backup with the trade | She has less than no gold, which no history had |
| The backup with the trade and one of the sales | It is a guess, and wrong in one of the two |

The information could only have left Z if the trade had waited for all her earlier writes to leave it, and for those of everyone she had traded with inside Z. That is what f_z = 1 does, and such a keyspace loses no part.

**Refusing in both** is what the command does. It names each trade that it may cut, changes nothing, and leaves her partition refusing until the operator adds `--confirm`. To refuse even then would keep her closed for good, with half of the trade still all there is.

**What could still be had.** If a partner stored her part and the version that it applied to, a trade with no lost write before it could be finished. That costs every trade's record the size of all its parts, for as long as any backup is kept, and closes only some cases. It was not built.
A partner that still holds its keys [finishes the trade](../../docs/running/lost-zone.md) today.

**Test.** `rolled::open_bug_a_trade_stays_whole_although_one_part_was_lost_unsaved`, an expected failure.

## A repeat named no trades

A run compared the survivors only with the partitions that it loaded itself. So if it was killed before its report, the repeat did not name their trades.
Now a repeat asks each partition that was already restored what it remembers, and compares that. It leaves out trades of its own last second, which one side may not have shown yet.
A trade goes unnamed if the same two have traded again since, if the restored one has had more partners than it remembers, or if it does not answer.
The two sides date a trade differently, so a second is allowed between them: without that, the test named a whole trade in seven runs of eleven.
The test is `a_repeat_names_the_trade_that_was_cut_and_none_made_since`.
