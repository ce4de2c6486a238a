# A second reader of request IDs, clocks, forks and transfers

I am a model, and wrote none of these changes. I read the commits from `871cc16f` to `5387467a`, and tried ideas on real nodes on loopback. Each run was made once.

## What broke

| what | how it showed | the fix |
|---|---|---|
| Needless forks, for good, in any zone that was once fenced | 30 partitions were made there, and deleted while one follower was away. It kept 30 forks after a crash, and 30 after a cut. After a pause it kept none. | The vouching was in its log, but it had not heard the commit. The rule now reads those notes too. The same run then kept none. |
| Nodes of `871cc16f` dropped a given-up match | The zone came back with one new node and two old ones, and only the new one kept its copy. Three old ones kept three. | The new node had stopped storing the time of the return, which the old ones need. Level 3 stores it again. |
| No narrow token finishes transfers throughout a roll | New nodes ask for `shares_request_ids`, and old ones answer `bad_token` to it. | The changelog has the step. Letting such tokens in until `finalize` would let players forge parcels. |

## What held

| tried | result |
|---|---|
| 426 IDs, each sent with three racing writes and trades over five partitions, one of them confined, under kills, pauses and cuts | None changed a partition twice. No confirmed change was lost, and no refused one applied. |
| 174 trades, each sent three times, through a roll from `871cc16f`, back, forward again and across `finalize`. Some changed their decider with the level. | Each applied whole and once, with one answer. None was refused. |
| Four items of 1 MiB traded at once out of one partition | All arrived within 0.3 s. |
| A start 30 minutes ahead, its correction, `accept-time` with a node down, a power cut, and a start 30 minutes behind | Each did what the manual says. No key expired early. |
| 60 idle partitions that expire behind a fence for disks, with and without a roll | No fork. |

I had guessed that a held answer behind a fence could be told as "not applied", and that `forks release` would let one generation stand for another. By reading, neither can.
Unknown hosts, `can-stop`, slow zones, the access fixes, full parts' holds, a lost directory's names and the SDKs' transfers were only read.

## By reading, and not mended

Each of the first two loses at most writes that the operator has given up.

- A copy outside the given-up zone is behind no fence. If its node was silent during the recovery, it is dropped unsaved, as it was at `871cc16f`.
- A node can pass a floor on to a mate in the round trip before its own catalog arrives. If that floor names no lost zone, the mate drops its copy. The first node keeps its own.
- A salvage of a lost directory has a new field in a manifest of format 5, so the command line of `871cc16f` refuses it.

## The tests that changed

| change | verdict |
|---|---|
| The simulator's check of refused writes skipped every step of a trade | Weaker, for stories that send their own steps. It now tells steps from writes, and checks both. |
| Two tests of shared hosts ran only at level 3 | Weaker. They now run at level 4 too. |
| The expected failure of a player's ID that a server repeats was deleted | Right: it contradicted a passing test of P83. The narrow server has its own test. |
| Four expected failures of trades became tests of limits, and that of a view's retry was deleted | As strict, but for the view, which no test now pins. |
| Tests of clocks accept their jumps first | As strict: they reach the same times. The audit follows a jump in half of its rounds, and refuses it in the rest. |
| One seed in five makes its large jumps in most clocks, and not in a few | A harder fault, with a new check. The one pinned seed of those draws no such jump. |
| `--empty-if-missing` in tests of a lost directory | As strict. They still compare the restored names, and the refusal without the flag is tested. |
| `--accept-loss` in the test of a revived group | As strict. It still restores the true value from what was saved. |
| Exit code 4 for work partly done, `--alone`, and `prune` without `--force` | They follow the changed commands. |
| The audit's transfers are trades | Items are counted as before, and a whole cut no longer gets `--accept-loss`. But its scans are off the record, and it has no stored tickets, which only process tests now cover. |

## The promises and limits

P67 and the opening are weaker, both by decision. P79 had not been told of the new use of 4, and now says so.
The argument of each row that became a limit holds. Half of one row had been lost on the way, that of an expired token in a zone that restarts with slow clocks, and is back.
