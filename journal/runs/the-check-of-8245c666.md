# The last check, on `8245c666`

**No case that passed on `bf22d2d2` has gone back, but for one wait that was given up on purpose. No run lost a confirmed write or gave a wrong answer.**
A model that wrote none of the product ran an optimised build on 16 cores of a host whose load was 200 to 400, with the data in memory. So this says nothing of speed, or of real disks.
The commits after `8245c666` were not run here. Three of them change the product: the listings of `lost restore`, a leader's copyset, and a finished match's result for a view.

| scripts on real nodes | ran | pass | fail | cannot set up |
|---|--:|--:|--:|--:|
| the bugs of `bf22d2d2` | 132 | 126 | 0 | 6 |
| copies of those six | 6 | 6 | 0 | 0 |
| the bugs of `559070fa`, of which 120 passed on `bf22d2d2` | 137 | 124 | 3 | 10 |
| copies of those ten and of one that fails, in 14 forms | 14 | 14 | 0 | 0 |
| the review of `871cc16f` | 20 | 19 | 1 | 0 |
| upgrades under load, from `bf22d2d2` and `871cc16f` | 5 | 4 | 1 | 0 |

## Each that did not pass

| story | why | verdict |
|---|---|---|
| A rewind that began from a replaced edition, two whose trail was pruned, and two erased values that stayed in backups | They restart a cluster with later clocks and wait for `status --check`, which now asks for `cluster accept-time` | The copies give that word once the status asks for it, and pass |
| Old disks that outvote a true copy | Their vouch now needs `--accept-loss` | The copy adds only that flag. All six true copies are kept |
| Four trades beside a stranded hold, a pruned cut, a resumed `--delete-others`, a saved fork, a weak directory, a stop with large partitions, and a lock that ended early | They did not set up on `bf22d2d2` either | [Their copies](the-cases-that-did-not-pass.md#ten-that-no-longer-set-up) pass. That of `--delete-others` now waits out a refusal, which is below |
| A resumed restore that skipped keys | It wants an older SDK's item delivered, and failed on `bf22d2d2` too | The copy finds every key, and the item once |
| Two zones, with a dead keeper and an empty one | The partition refuses, as on `bf22d2d2` | Open, with [a proof](../bugs/keepers-that-could-not-answer.md#a-wait-that-is-needed) |
| A match of 12 s, with syncs of 3 s | None of six was in time. It failed on `bf22d2d2` too | **Open, with no proof** |
| Restarts beside hosts that have long been dead | 40 of 48 partitions refuse after 30 s | **It passed on `bf22d2d2`.** This is the wait that was accepted |
| An upgrade with a whole restore and a rewind | A watcher was told `changes_gone`, in two runs of two | The script was wrong. It read a restored partition before it watched it, and one that nobody watches keeps no changes. It did so on nodes of `bf22d2d2` too. A copy that opens the watch first passes twice. Nobody else has read it |

The other four upgrades roll forward, back and forward and finalize, do so amid faults, and compare all that `bf22d2d2` and `871cc16f` had stored.
On an earlier build, two of three moves of a large and busy partition needed an election, at a load near 600. Starved side by side, `bf22d2d2` failed that case twice and this release passed it twice.

## The audit

These ran on two earlier builds of the same day, at a load of 150 to 1,200. **`scripts/check-promises` has still not passed whole:** six of its 20 runs ended, and two of those kept every bound.

| run | seed | what was broken |
|---|--:|---|
| the scene `no-agreed-time`, 20 times, as `scripts/test-audit` plays it | 5 five times, and 101 to 115 | nothing |
| `failing-volumes`, with [`other-release` as strict as it was](the-omitted-bugs.md#the-audit) | 784152516 | nothing |
| `crashes` | 436210872 | nothing |
| `old-volumes`, `old-zones`, `damage` | 982893858, 268365461, 81376580 | 23, 9 and 4 answers came over a second late. The load is the likely cause |
| `ends` | 322763025 | A `lost restore` took over a minute, and so did a drain of 38,757 replicas. Four answers were late, and three scenes were not played |
| `lost-zones`, stopped | 762165004 | Two such restores, a watch that stalled during one, and a recorder that saved nothing newer for a minute. The last is not traced, and did not recur in one run of that scene |
| `tumults`, stopped | 432995339 | A watch could not be opened, and answers were late. Not traced |
| `restarts` and `clocks`, stopped | 681470875, 631959803 | nothing by then |

## What it found

| what happens | now |
|---|---|
| `lost restore` took 10 s more for each keyspace with a registry in the dead zone: 66 s beside six, as on `bf22d2d2`. The partitions served after 3 s | `b6a63c36` lists them together. The audit has not run since |
| `cluster accept-time`, in the first second or so after a whole cluster's start, exits with 0 and says that no node is in doubt. The status then asks for it | Open. Run it again |
| Just after a whole restore has exited with 0, a scan can be refused with "try again shortly". It was, in two runs of nine | Open, and not traced |

## The second reading

Every change to an existing test from `5ec1c273` to `36d2c869` was read. None loosens a limit or drops an assertion that still applies.

| change | verdict |
|---|---|
| `a_disk_and_a_clock_that_are_ahead_expire_no_key` now has the running nodes log the corrected time | Its bounds are the same. **The form in which no disk has logged the correction is no longer played** |
| The simulator's check of leftover pages may rest three more times | Each replica still has 40 s |
| A timer's due time is held to a range, and not to its ID's time | Sound, since it now counts from the agreed time |
| The transport's tests stop its clock during a dial | Sound |
| A feed's test passes over the stand-in's record, and now demands a gap | Sound |
| Four tests take their snapshots at one moment | Sound, and the harder case |
| Views of busy partitions, and late keepers | Strict again |

This check did not include fresh seeds, timings or the install.
