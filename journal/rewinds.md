# Rewinds

## The problem

A cheater minted gold and passed it on. The last backup was an hour old, and nothing could name his trades. A [trail](feeds.md#a-continuous-backup) has every change with its time,
but a trade's parts apply at different times and by different clocks, and a trail can lack records without showing it.

## Which state is "as of T"

| option | verdict |
|---|---|
| Each partition takes its records up to T | It cuts every trade that is under way at T |
| Then lower each partition to before any trade that another lacks, until nothing changes | This was the plan. It throws away writes that were acknowledged before T: all that a decider took while it waited for a dark holder, and whatever traded with those. Not built |
| Raise the late partitions up to their parts | It takes in writes from after T, which may be the cheat. Not built |
| **Add only the late part's edits, and lower only if a record between has touched its keys** | Built. A late part has held its keys since before the decision, so nothing between can have changed them, and a reader at T would have waited for it and seen it. Only clocks that differ cause a lowering |

The rule is in [`rewind/moment`](../crates/backup/src/rewind/moment.rs). With one clock, 500 random histories give exactly what had been decided by T.
With clocks up to 40 steps apart, 1,000 give whole trades, and over 50 of those need a lowering.
[Lines](lines.md) then let parts share a counter. Lowering kept those trades whole, but could undo a buyer's acknowledged write, so the trades ahead in a line are now added too.
A wrong guess: that a trade's `partners` are only the parts that write. They are all of them, so a part that has no record is either missing or changed nothing.

## How it knows that nothing is missing

| option | verdict |
|---|---|
| The recorder's lag is past T | A partition that has no leader shows no backlog, and a file can be lost |
| Compare with the next full backup | It is exact, but the usual case is a cheat of the last hour, which has none |
| **A partition's next record follows on, or else its version now is the trail's** | Built. It costs one read of each partition. A whole restore's seal is such a next record, so a second rewind needs no other proof |

A change of expiry makes no version, so the recorder's lag must be past T as well. A lag that could not be told once counted as 1 s, which brought back a cancelled expiry after a node's restart.
It is now asked for 20 s, twice a restart's silence, and is then a doubt. Only a named partition's own later record stands in for it.
A partition answers only while no trade holds a key to change it, which also tells a part that changed nothing from one that is yet to come.
The guard of a restore in place compares sums of trades, so the feed now gives the true sum. The roll after a lost zone had made one up.

## What the audit found

A recorder that was killed every few seconds starved one partition for 23 s. Each dead recorder had left a poll, which took the partition under a lease of 10 s.
The rewind refused, and named that partition. A recorder's lease is now 2 s.
By reading: after a whole restore the recorder took no new backup, and `lost restore` refuses one of an older edition. It now takes one at the first record of the new edition.

## Two wrong answers, found by reading

Both came of taking what was not read for nothing. A part with no record was taken to have changed nothing, though it could lie in a backup from before its trail, or in a gap.
It needed no ten minutes: following a second keyspace later was enough. And a grafted part was taken to depend only on the keys that it changed, though its conditions read others.

| option | verdict |
|---|---|
| Read every trail back to the oldest backup, and doubt if one is too short | It rests on the clocks of the recorder and of the backup, and a lost file still hides a part |
| Ask each backup's last partners | Their times are by other clocks, a shop forgets them, and a deleted partition has none |
| A record for every part, even one that changes nothing | Exact, and it would cover what such parts read. But it is a new kind of record for every consumer. Not built |
| **Begin all keyspaces from one cut, and check each partition's sum of trades from there** | Built. The recorder takes that cut, and prunes by it. A sum that changes across missing versions is a doubt |
| List the keys that a part read | Ranges and absent keys need more than hashes |
| **Say at which version the part took its keys** | Built: `held_for`. It replaces the table of each key's first touch, and lets a lowered partition take grafts |

Comparing the sums where nothing was missing refused two rewinds in six under load, since a name keeps its sum from an earlier life, and a backup may lack it.
Leaving a name's first sum uncompared went too far: a `state` can stand for trades whose records are gone. That sum must now be explained, unless it is from the start of a life.
With right clocks every hold is from before the moment, so nothing more is lowered. The old rule kept a trade without what it had read in the very first of 1,000 skewed histories.

## One chain

Testers then found a dozen more, most of them silent. Each came of a rule that took a time, a name or an absence for proof.
[`chain`](../crates/backup/src/chain.rs) now has the one judgement, for `lost restore` too: the next record, or the partition itself, names the version and the expiry that an image must have.

| question | options | verdict |
|---|---|---|
| How to record a birth, or a part that only reads | New kinds of record, or `settings` | `settings`. Every consumer already takes one that repeats the expiry, and the stored form needs no new kind. A trade that only reads has none, or each view would cost a write to the feed |
| What came before a loss | Always doubt; trust a salvage; have the recorder note its lag | To doubt always would refuse a rewind to an hour before. A salvage is one replica, which may lack the last write. The note is built. It counts only if it is older than the write-off, whose time is the restored version |
| What came before a restore in place, below level 5 | Doubt, or ask the partition when its generation began | It asks. To doubt would refuse a player's second rewind, which worked. This rests on no file being lost, so it is not used where an older recorder may have pruned |
| A life that no version links | A mark in each trade that all its parts have records, or a chain of files | The files. It needs no level, and also misses a life with no trade, and a change of expiry |
| An empty match with no record | Doubt, or go by the time in its name | It is kept if it may have been issued by then. One too many harms nobody |

The [model](../crates/backup/src/rewind/tests/model.rs) draws restores, losses, salvages, given-up copies, erasures, gaps, matches, pruning and narrow tokens, at levels 4 and 5.
It found five mistakes in the first draft of these rules, at seeds up to 1,896:

- A salvaged hold lowered its trade even when the moment was after the restore. The first guess had been that its version must then be within the limit.
- A state that followed a gap of settings alone was taken for early, since its version was.
- A state does not say that a match has finished, so one came back empty.
- A gap can take the `restored` record itself, and a given-up copy then set the limit again.
- The recorder's note vouched for a trail that had been pruned.

## What is left

- A trail of `bf22d2d2` has no chain of files. A life that one of its lost files had is not missed.
- Each command reads the whole trail from its backup on. A filter of the names in each hour would spare `history` and one player's rewind most of that.
- `backup/cut` stays. A backup could be "save any version, then roll to one T", but that would make a feed a condition of every backup.
- A backup has no records of parts that only read. So it can keep a trade and lack a write that only such a part had read.
  That breaks no promise: the write was not acknowledged before the backup began (P90), the trade has all its changes (P160), and the manual says that a cut keeps no other order.
  The cut could take such a partition up to its latest version, but that brings in later trades, and under steady trading it would never close. To stop at the version that was read, each part would have to store the others' versions.
