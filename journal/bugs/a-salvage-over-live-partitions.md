# A salvage that replaced live partitions left trades half applied

**Found by** a model that reviewed [the salvage of trades](an-image-was-not-of-one-moment.md).

**How it showed.** After `restore SALVAGE --overwrite`, 4 of 24 pairs had lost gold, although the salvage had both ends of each trade.

**Cause.** Partitions were replaced one by one. A decider that came back first told the live holder to commit, found nothing there, and cleared its decision. The hold then came back, and was released.

**Fix.** Every partition with trades under way is closed before any of them opens. A trade whose other end stays live cannot be mended, so the command names these partitions and needs `--accept-loss`.
So does a whole restore of a backup that could not follow its trades, or of a partial one with a transfer in doubt. Those only warned, afterwards.

**Test.** `recovery::salvages::a_salvage_that_replaces_live_partitions_ends_its_trades_as_it_did_before`.

**Cost.** Such a salvage is read twice more. The command cannot see a trade's other ends, so it also asks when all of them go back.
