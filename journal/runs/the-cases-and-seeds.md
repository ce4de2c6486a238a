# The cases of `559070fa`'s bugs, and fresh seeds

## The cases

Each of the 137 cases of [that list](../bugs-accounted-for.md) ran once on a release build of `c1773577`, ten at a time, on a busy machine. **121 passed, nine failed, and seven could not set their story up.** They were not run five times each, or again on later commits.

| failed | what is known |
|---|---|
| trades/T14, operator/M5, M6, M10 and M14, hangs/H11 | They are open and listed. |
| known/keepers-two-zones | [Safety needs that wait](../bugs/keepers-that-could-not-answer.md#a-wait-that-is-needed). |
| access/A5 | With 150 contended trades open, none completed. Three runs on `fa0d5637` completed 20.5, 5.4 and 2.6 a second, and the last is under the case's bound. That machine was busy too. |
| core/C4 | Two of three busy moves needed an election, and no write failed. On `fa0d5637` it passed twice, and its set-up failed once. |

| no set-up | why | a copy that allows for it |
|---|---|---|
| trades/T2, T5, T9 and T10 | The answers that they expect on the way have changed. In T2, a held partition that is past its expiry now refuses reads and writes. | passed |
| recovery/B11 | `disk adopt` now needs `--accept-loss`. | passed |
| core/C3 | Its keyspace is now refused. | none |
| core/C6 | It asserts a whole cluster and a yes from `can-stop`, which groups of one no longer get. | none |

## The seeds

**14,000 fresh seeds ran, of the 50,000 that were wanted**, since each takes over two seconds of CPU. They were 300001000 to 300014999: the first 6,500 on `eefc11e5`, and the rest on seven later commits up to `fa0d5637`.

Six failed, and none showed a lost write or a wrong answer. Three were [faults of the checks](../bugs/two-checks-that-cried-wolf.md). [The other three](../bugs/two-seeds-that-stuck.md) are open: a directory partition with no leader, and twice pages that outlasted a move.
