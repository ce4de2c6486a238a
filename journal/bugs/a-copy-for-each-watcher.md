# Watchers multiplied a change's memory and time

**Found by** a model that tested guards and overload from outside.

**How it showed.** One write of 29 KB to each of two partitions with 15,000 watchers made a node of 1 GiB abort.
And a player with some hundreds of waiting watches raised others' p90 from 2 ms to 300 ms.

**Cause.** Answers under 30 KB were not paced, though a change answers all watchers in one turn. After every slot, each waiting watcher searched the history from its first version again.

**Fix.** A partition's answers over about 2 KB add up within one moment, and are then paced as large ones. A watcher remembers how far it has searched.

**Test.** `partition/tests/partition/watchers.rs`, for the copies. The search has no test in the project: on real nodes the p90 is now 3 ms.

**Cost.** Beyond about 50 MB in one turn, watchers and readers are refused as `overloaded`, and ask again.
