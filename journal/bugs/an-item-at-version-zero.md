# An item at version zero

**Found by** a model that tested trades from outside, and by one that tested the SDKs.

**How it showed.** A part put a key and then got it. The item had version 0, which means absent. The manual's sale, on that condition, failed while the sword was there and doubled it once it had gone.
The item's expiry was counted from the preparation, and the stored one from the commit.

**The cause.** A holder gives its results when it prepares, and other writes may come before its commit. The decider planned with version 0 too, though it knew better.

| option | verdict |
|---|---|
| Such a part holds its whole partition | Its version is then known, but a dark decider stops keys that it never named. |
| The coordinator fills the versions in | A retry and `Outcome` would still get the remembered zeros. |
| **The decider's result is completed too** | A holder keeps a record of its commit, which whoever settles the trade takes to the decider. Lookups waited for that step already. |

**The fix** needs level 3. Below it, such a trade is refused. A holder that was lost, or deleted and retired, before its record was fetched has none. The outcome is then [unknown](versions-that-no-holder-gave.md).

**The tests** are the stories `an_item_that_a_trade_wrote_is_told_as_it_is_stored_whoever_settles_it` and `a_cluster_at_the_second_level_trades_but_tells_no_item_without_its_version`,
and the store's `every_copy_of_a_result_is_completed_and_no_other_outcome_waits`. A decision now names its request, so the `Outcome` of another request of that millisecond no longer waits for a dark holder.

**The cost** is one more commit in each holder that writes, after the answer.
