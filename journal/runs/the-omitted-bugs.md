# The bugs that the list omitted

A review of `bf22d2d2` found 43 bugs that the journal admitted and the [known issues](../../docs/known-issues.md) lacked. Each was looked up in the later entries. *Listed* means that it is open, and has an entry.

| bug | now |
|---|---|
| A rewind undid what a trade had only read | [Mended](../bugs/a-trade-without-what-it-only-read.md) at level 5. Listed until `finalize` |
| A lost zone took a feed's changes with no gap | [Mended](../bugs/a-lost-zone-left-no-gap.md) |
| One machine holds a group of unnamed containers | [Mended](../bugs/a-directory-on-an-unnamed-machine.md) from level 4. The rest is listed |
| A first run was reported to with no sync | [Mended](../bugs/a-first-run-that-was-not-synced.md) |
| A match never offered its only record | A fix by reading, with no test. Listed |
| A run of `peak` failed unknown checks | Listed |
| A key expires early after a missed correction of clocks | Listed |
| A timer counts from its caller's clock | Listed |
| A write across a whole restore ends as expired | Listed |
| An import revived a partition | [Mended](../bugs/an-import-reset-an-expiry.md) |
| A feed's lag keeps its last value | Listed |
| "No reachable leader" was said of any wait | [Mended](../bugs/errors-that-named-no-wait.md) |
| A token with no `iat` watches a deleted past | Listed |
| Where erased values stay | Listed |
| Other keyspaces' names, and the number of a failed condition | Mended: [the names](../bugs/names-from-other-keyspaces.md), and from level 5 [the number](../bugs/outcomes-across-keyspaces.md) |
| A stalled mate is silent to a rebooted node | Listed |
| A live trade began again for ever | [Mended](../bugs/a-hold-that-kept-moving.md#a-live-trade-that-never-ended) |
| An early declaration blocks elections | Listed |
| Timers behind 1,024 unacknowledged ones | [Mended](../bugs/timers-that-starved.md) |
| A killed restore's markers on unused keyspaces | [Mended](../bugs/a-restore-that-stopped-while-sealing.md) at level 5. Listed until `finalize` |
| A superseded run takes its disk for old | Listed |
| Three troubles of a roll from `871cc16f` | Listed |
| A lost zone's repair may have become slower | Listed |
| The window turned delay into failure | [Mended](../bugs/pauses-that-shut-the-window.md) below 250 ms. The rest is listed |
| A flood that is excused, and its stream's window | Listed |
| Elections and repairs with no fault | Listed |
| `lost restore` at peak is slow | Listed |
| `changes_gone` for a token from after a deletion | Listed |
| Slow follows | Listed |
| A slow disk beside idle neighbours | Listed |
| Promises that gained conditions | No bug of the product. Since then P67, P124 and P128 have become stronger, and P123 has gained one, whose cause is listed |
| The starved story has no margin | Listed |
| The story of a late node depends on timing | Mended, [below](#tests) |
| Two tests fail on a starved core | Listed |
| Two stories of a slow receiver were eased | [They have their bounds again](../bugs/refills-at-the-floor.md) |
| Two figures of the lab are loose | Listed |
| Restores in tests always accepted a loss | Mended by `85660181` |
| A fix has only a seed as its test | Listed |
| Old cases that did not pass, and their unread copies | [Run again](the-cases-that-did-not-pass.md), with stricter copies |
| Tests that ask again after the exit code 4 | They stay, since a second copy rightly leaves a doubt. `a_lone_nodes_refusal_of_a_write_is_never_in_doubt` makes 60 such calls where none can be sent |
| Whether `status --check` sees a home's lost disk | It does: `a_home_with_no_names_outlasts_disks…` shows that on real nodes. The simulator now waits for a home only while the status warns |
| What the last check did not try | Listed |
| Go's race detector crashes | Listed |

## Tests

| test | finding |
|---|---|
| `an_old_leaders_note_does_not_erase_a_later_pin` | It passed without its own fix, since [a later one](../bugs/a-write-that-a-later-election-kept.md) empties those slots. The second leader's floor now reaches no voter, and the test fails without the note's hash |
| `a_node_that_is_late_with_its_own_work…` | It failed on 4 seeds of 24. To stall a repair it lost each frame with a declaration, and the clients' writes in it. It now loses only the declarations, and passes on 25 of 25. Three other stories stall their repairs so. No assertion changed |
| `a_former_group_that_has_gone_back…` | It passes on 24 seeds of 24. The cause of its one failure is still listed |
| The detour among gateways | The product is at fault. On seeds 4, 9 and 12 of 16, a write across a link that fails eight times took 764 to 942 ms, where 650 are allowed. It is listed, and not traced |
| The two seeds with leftover pages | A story of a repair, a return and three minutes of rest moved no leader late, on 16 seeds. It did not show the failure, and was not kept |
| Six expected failures that `39094036` eased | Those that still showed a bug are expected failures again: a retry that reads afresh, a write before a trade, a trade that expires too soon, and one that reads over 3.25 MiB |
| The audit's `keyspace-drop` accepts an unknown fate | Sound. The scene later demands that the new keyspace lack that write. Even a write with no ID got that fate, at one node of ten |
| The audit ignored how a replaced edition's drop ended | It may still fail, since faults and rival drops fail it. A crash or a wrong usage now breaks the run |
| `old_disks.rs` stalls its disk later at level 4 | Sound. It still catches its planted mistake, and the wait that it avoids has an expected failure in `waits.rs` |

## The audit

The first four ran on `70298cac`, and the others on `f63ba627`, with nine or ten nodes on four cores of a machine whose load was 100 to 280.

| run | seed | what was broken |
|---|--:|---|
| `failing-volumes` | 105513348 | A new disk was refilled in 64 s, where 60 are allowed. It gained steadily, so the load explains that. The new `other-release` failed twice by its own fault: it expected other words, and that `bf22d2d2` would not tidy a killed disk |
| `restarts` | 804194459 | Two of 426,570 calls were answered a second late, by one node at one instant, at a load of 208. That is the listed lateness of a starved node, by a guess |
| `old-volumes` | 797854725 | nothing |
| `upkeep` | 880800661 | Only a call that the audit already knew and that build did not, and the trial of a write with no ID above |
| `failing-volumes`, with that scene mended | 137444198 | nothing |
| `clocks` | 47970078 | nothing |
| `upkeep` | 975006864 | nothing |
| `damage` | 194905861 | nothing |

`other-release` now starts `bf22d2d2`, which must exit and say why, on a node's disk and on an empty folder. Its peers need not refuse it, as they did `0579043e`.
It may change `sealed` and `segment.new`, which is a known issue, and no other byte of a stopped node's disk.

**Since then.** That scene is called `last-release`, and `other-release` is again as it was, with `0579043e`: a kill, no exempt file, refused peers and `disk tie`.
Its one fault was that it sent trades to a release that has none. Trades now go to the next node while that release runs, and every other call still reaches it. The seed that had failed, 247145227, passes.
