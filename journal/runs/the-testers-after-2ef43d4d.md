# The testers after `2ef43d4d`

Seven testers who had written none of the code tried it on real nodes, on a crowded host. Three had `2ef43d4d`, two the first fixes (`70298cac`), and two the next (`f01dbb22`). **The fixes since `f01dbb22` have had no tester.**

## The cases of the bugs

Each of the 132 scripts that show a bug of `bf22d2d2` ran once, on an optimised build of `c97e1cea`. 126 pass, against 117, and none shows its bug.
Six cannot set up. Five lack `cluster accept-time`, as before. The sixth is new: the old disks that outvote a true copy are now found by their counterfoils, so their vouch needs `--accept-loss`. A copy with that flag passes, which nobody else has read.

## The finds

| what happened | now |
|---|---|
| [One state was installed as another](../bugs/one-state-installed-as-another.md), and a confirmed write was lost. An earlier fix caused it | Mended |
| [A match was born without its feed](../bugs/a-match-born-without-its-feed.md) | Mended, but for one form by reading |
| [Rewinds cut a trade, left keyspaces out, or refused ordinary use](../bugs/keyspaces-on-two-sides-of-a-restore.md), in eight forms and then three more | Mended, but for an empty match before `finalize` |
| [Versions went back with the clocks](../bugs/a-version-that-went-back-with-the-clocks.md), in two forms | Mended, but for one form by reading |
| [An erased value reached a newer token](../bugs/an-answer-dated-when-it-was-taken.md) | Mended |
| [Feeds were not told of what ended with a zone](../bugs/matches-that-end-untold.md) | Mended in part |
| Two healthy nodes of three served no read for a minute, at the least budget | Mended, unless another zone is dark |
| 16,384 leases held up a partition's other timers | Mended |
| [A founding by the last release began at level 5](../bugs/a-founding-by-the-last-release.md) | Mended |
| A fork that is found while the root is down can be removed unasked | Open |

The fixes themselves caused these:

| what happened | now |
|---|---|
| [A counterfoil that was deleted, or had no room](../bugs/volumes-put-back-on-rebooted-hosts.md), showed no loss | The first is mended, and the second open |
| A short standstill beside a dark zone, or a second power cut, stopped partitions | Mended |
| [`--until-idle` ended beside unread work](../bugs/how-a-consumer-command-ends.md#a-zone-that-came-back) | Three forms are mended, and an older one is open |
| `lost restore` failed at an outlived match | Mended |
| Issues hung while a feed's groups changed | Mended |
| A trade's slow third zone failed plain writes | Mended |
| A view's retry was stale, views filled an older leader's results, and they keep a deleted decider | The last is open |
| Small gets were charged as large ones | Mended |
| A restarted node inherited a time that had been corrected, and keys expired early | Mended |
| [Copies of names kept every log busy](../copied-names.md#what-it-costs), which a test showed | Mended |

## What held

- Sixteen records of a mixed load, with 1.5 million calls. One broke a rule, by the stale view.
- Fourteen runs of the core's load, with 3.9 million versions, six of them with mixed releases.
- About 70 rewinds under load, across upgrades and killed recorders, and 150 restores and rewinds by a drawn operator.
- 184 starts that met an I/O error, a full disk or a kill.
- The earlier testers' loads of clients, restores, upgrades and disks. That of lost zones still finds cut trades, which the command names. The drill of disks meets the listed wait for a dead keeper.

## The second readings

| change | verdict |
|---|---|
| Two stories of stale seals, the test of filling disks, and the simulator's check of views | Looser. Each was made strict again, which nobody has read. Below level 5 the last is still a little looser |
| The audit's `other-release` | **Looser, and still so.** It stops its node and does not kill it, exempts two files, and no longer checks refused peers or `disk tie` |
| `views_of_busy_partitions…` sends no ID, as SDKs do | **Looser, and still so** |
| Seven cases on real nodes were deleted as their bugs were mended | Stories or process tests stand for them |
| The copies of the old cases | Five no longer show all that their originals did |
| The story of drained keepers expects only the writers' disks to be old | **Looser in that variant** |
| The rest | As strict, or stricter |

A tester checked the fault model's limits by reading. Those of disks that go back, resumes, cuts, half a trade, giving a zone up and the order of versions hold.
That a fork goes if the other history began with no operator's word is a cost, and has no proof. Nor has the retry of a transaction that only reads.

Several new tests were not seen to fail without their fixes, and two pass without them or may: those of a false fork after a write-off, and of a successor that dies.
Several safety rules changed with no run of a model: a stranger that has died, a failing disk that is given up, and the order of writes and trades.

## Leads

- A restart forgets a silent keeper that an added node has displaced.
- A watcher of an outlived, lost match stays `unavailable`. The drop of an old edition with lost partitions times out.
- Writes may starve if a partition moves every 2 s beside a dark decider.
- At 512 MiB, a head of 68 MB slows its partition from 46 writes a second to 2.
- A restarted recorder once missed a write from 3.6 s before a loss.
- On one core, the verdict that a node is slow can change several times in a millisecond.
- Nothing removes the counterfoil of a data folder that is gone.
