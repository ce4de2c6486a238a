# The promises that had been narrowed

A model that compared the guarantees of `559070fa` with those of `d9b77cb` and `0579043e` found fifteen that had been narrowed, most of them after a failing run.
It also found 32 places where small print contradicted a promise. A reader of the promises could then not tell a limit from a bug.

Keeping each exception beside its promise would have been shorter, and true. But an exception ends the search for a fix, and one of those that were called impossible was not.
So each promise has its first wording, and whatever breaks it is a [known issue](../docs/known-issues.md), even if it cannot be mended. Only a wait that safety needs is left as a limit.

| what had been excepted | promises | now |
|---|---|---|
| N1, N2: wrong answers that nothing can notice, and "the window" | P4, P14, P15, P141 | Restored and listed. [The proofs](losses-that-remain.md). |
| N3: a vouched run that nobody heard | P1, P4 | Listed. [The proof](bugs/a-hidden-run.md). |
| N4: a partial restore doubles finished trades | P78, P146 | Impossible once the later writes are gone, and listed. The command refuses until the operator accepts it. |
| N5: a written-off decider leaves half a trade | P160 | Mended at level 3. |
| N6: a write is ordered before a trade's part | P160 | Restored and listed. |
| N7: a trade's outcome waits for every part | P24, P34, P37 | Restored and listed. |
| N8: a read of an unknown name leaves no result | P24 | Restored and listed. |
| N9: a restore undoes a match's end | P71 | Restored and listed. |
| N10: "its data" for "that disk", and only neighbouring levels | P12, P105 | Restored. A disk of an unknown level is not left alone, which is listed. |
| N11 to N13: a restart beside a silent node or zone waits | P34, P36 | Listed. Waits that safety needs: without each, a run lost a confirmed write. |
| N14: a machine that is resumed from a snapshot votes | P4 | Restored and listed. |
| N15: only an operator brings back a partition with no sound replica | P34, P35 | Listed. A wait that safety needs: serving would drop confirmed writes. |

## The second reading

A model that had written none of those changes compared each numbered promise with that of `0579043e`, and the small print with that of `d9b77cb` too. The numbered promises were whole. The small print was not.

| what was still weaker | now |
|---|---|
| A new sentence excused whoever holds `ca.key` from P98 | Deleted. It was listed already |
| N14 still stood under "not promised" | Moved to the runbook, and listed |
| N4 had grown. A trade or transfer during a restore was called impossible, though [a fence on whole keyspaces](bugs/restores-that-only-warned.md#what-is-left) would mend it | Deleted, and listed |
| N5 was left as a remark that held only from level 3 | Deleted. P160 says more, and the changelog has the level |
| N2 called the loss after a mere reboot impossible, though [its proof does not cover that](losses-that-remain.md#the-check) | The page says so |
| N9 lived on as "restored partitions' promises start afresh". At first that was four promises, and only for a zone that was given up | First wording |
| N11 and N13 called a restart beside a silent node two failures, which also took it out of P1 | They are called waits |
| N12 and N15 had no known issue | Listed |

P12 was tried on a build of `61cf5d0a`. Three nodes took a write and were killed, and one folder's files were hashed around each start.
Started as another node, it changed no file. With `--pretend-level 2` it refused, but `disk/sealed` had changed, both times. The three nodes then gave the value back.
The level is in the records and not in the label, so a start has opened and mended the disk by then. A lock and an unknown format were only read in the code: both are refused before the disk is written.

## The conflicts

Where small print and a promise differ, the promise stands. *Listed* means that the product still breaks it, and that the known issues say so.
No conflict was run. Those marked * were read in the code, and the rest in the manual and the bugs' entries.

| | the small print | what stands | how it was settled |
|---|---|---|---|
| C1 | An old disk votes within "the window" | P4, P14, P15 | Listed, now with all those promises. "What is impossible" says that it excuses none |
| C2* | A resumed machine votes | P4 | Taken out of the guarantees, and listed |
| C3 | A vouched run can be lost | P1, P4 | Listed, as C1 |
| C4* | A fork's copies are dropped, and others answer without them | P13, P144 | [Mended](bugs/a-fork-that-went-with-its-name.md) for expiry, deletion and restores. The rest was added to its row |
| C5 | A zone that was given up confirms writes, and deletes them | P1, P96 | It [keeps most as forks](bugs/a-given-up-zone-deleted-its-copies.md). The rest is listed |
| C6* | A lost partition starts empty, or is not named | P15, P17, P96, P97 | [Its versions are mended](bugs/names-in-no-backup.md) at level 3. Listed, now with unnamed matches and resumed runs |
| C7 | Starved repairs are slow, and a write is left on one disk | P1, P3 | The first is listed. The second was [the checker's mistake](bugs/a-drop-that-the-checker-kept.md) |
| C8 | Wrong clocks expire keys early | P61, P65 | Listed, now with clocks that were behind |
| C9 | A write is ordered before a trade's part | P105, P160 | Taken out of the guarantees. Both cases are listed |
| C10 | An ID applies twice after a player's attempt, or with other partitions | P23, P27 | The first is listed, and the second has a new row |
| C11 | Late answers, and timeouts across a cut link | P31, P38 | Both are listed |
| C12 | Writes take over 15 ms | The target | The README and the benchmarks report the misses. No change |
| C13 | A zone's recovery takes over a second | The target, and P41 | Reported as a miss, and listed. No change |
| C14 | A move needs both zones, and a new name the directory | P34, P37 | A new row |
| C15 | A written-off decider leaves half a trade | P160 | [Mended at level 3](bugs/holders-that-disagreed.md). The exception is gone |
| C16 | An item exists once only if clients are kept out, and if neither end goes | P78, P146 | Both pages now give advice and no condition. Listed |
| C17 | Two members that restart wait for a dark third zone | P34 | Its row had only a whole zone's restart, and now has this |
| C18 | A restart beside a silent mate waits for keepers | P123 | Added to that row |
| C19* | A salvage has a deposed leader's writes | P24, P25 | Committed writes rank first, but only if some copy has them. A new row, to which both pages link |
| C20 | Timely IDs are refused after clocks are corrected | P28, P67, P132 | A new row for forgotten ranges. The other now names P132 |
| C21* | A zone that restarts cut off judges tokens by wrong clocks | P66, P84 | Slow clocks were listed, and fast ones have a new row |
| C22* | A revocation misses a cut-off zone, and a starting node's status | P84, and "on every node" | Both are listed. The API's page has the stronger wording |
| C23* | Fixed records and peers' queues have no bound | P44 | [Mended](bugs/room-for-the-modest.md) for queues and creations. The row for moves and repairs now names P44 |
| C24* | A client's site is checked by a stale catalog | P33 | [Mended](bugs/refusals-by-an-old-catalog.md) in the node, so the page and the row were outdated. The SDKs still go by their seed's topology, and both now say that |
| C25 | Failover has no deadline | P45 | The page says "but P45". Late elections are listed |
| C26* | Unknown hosts count as distinct, and `lost` counts nodes | No group has two members on one host | Two new rows |
| C27 | The step from `0579043e` needs a stop, and some certificates do not renew | A rolling upgrade, and P150 | Two new rows |
| C28* | `disk prune --force` asks nobody | P11, P127 | The runbook says what it can delete. A new row |
| C29 | The README played bugs down, and entries lack tests | P120 | The README lists wrong answers too. The missing tests are listed |
| C30* | Some players can change transfer records | P83 | A new row |
| C31 | Three commands exit with 3 after a change | P79 | Listed, and now on the API's page |
| C32* | A `chown` makes a copy, and only health and metrics need no token | The runbook, and P80 | Both texts were outdated, and have been corrected |
