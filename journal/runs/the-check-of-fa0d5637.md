# The check of the promises on `fa0d5637`

**It failed: 13 of the 20 runs kept every promise, and seven did not.** No write was lost and no read was wrong, in 1,176,241 checks that nothing acknowledged is lost
and 1,786,604 operations for linearizability. None of 3,816,957 answers came over a second after its timeout.
In four of the seven, the audit expects what the product has since changed on purpose. The other three broke bounds of time or of overload.

A model that wrote none of the product made each run of `scripts/check-promises` once on a release build, with fresh seeds. Five runs at a time shared 32 cores and one real disk, whose slowest sync took 409 ms.
The tester added [two runs](#two-runs-with-a-changed-audit) beside the last four. The load then reached 244, and one sample showed the host taking 31% of the CPU, so those four were not quiet.
The other release was `0579043e`. `559070fa` has a lower level, so `mixed-releases` used `34a1c113`, which differs little: this check says nothing of an upgrade from `559070fa`.

| run | seed | took | what was broken |
|---|--:|--:|---|
| `crashes` | 409006855 | 414 s | nothing |
| `old-zones` | 363740800 | 302 s | nothing |
| `old-volumes` | 41526575 | 243 s | nothing |
| `damage` | 264455219 | 262 s | nothing |
| `lost-zones` | 60678910 | 281 s | nothing |
| `ends` | 633628260 | 539 s | Matches outlast a lost zone (×2) |
| `restarts` | 408627940 | 432 s | nothing |
| `tumults` | 35453862 | 376 s | nothing |
| `failing-volumes` | 342638405 | 818 s | Nodes stay up, and repair unasked (×4); No entry without credentials (×725); Keyspaces last, and confine (×36); Partitions settle (×573); Keys are replaced, and stay retired (×3); not played: no-space slow-links wrong-disks |
| `starved` | 920598513 | 140 s | nothing |
| `harmed-disks` | 888206752 | 199 s | nothing |
| `five-zones` | 177548154 | 62 s | it ended with no verdict |
| `placement` | 184269403 | 200 s | nothing |
| `absences` | 502290779 | 268 s | nothing |
| `membership` | 293655943 | 273 s | nothing |
| `clocks` | 445676216 | 242 s | Things expire, and not early (×1) |
| `former-groups` | 632358666 | 523 s | Nodes join and leave safely (×1); not played: cut-off-restart |
| `upkeep` | 562216903 | 245 s | A dropped keyspace leaves nothing (×10) |
| `hostile` | 169428452 | 350 s | Hostile clients fail no other (×5) |
| `most-clocks` | 809962181 | 198 s | nothing |

## Where the audit is behind the product

| run | what happened |
|---|---|
| `five-zones` | The audit's keyspace with f_d = 2 was refused, since [it would survive more nodes than the directory](../bugs/a-directory-weaker-than-its-keyspaces.md#more-nodes-than-the-directory). It is accepted after the one with f_z = 2, and `339d7fc6` has the audit make that first |
| `failing-volumes` | `other-release` gives a node a new disk that `0579043e` made, and expects it to open. The node now [refuses it](../../docs/running/disks.md) until `disk adopt`, and so stayed down. The failures that the log prints all fit that absence. After the load had ended, the tester adopted the disk and started the node, so that the run would reach its verdict |
| `upkeep` | Ten puts to a dropped keyspace failed as `no_such_keyspace` with the fate `unknown`, [as they now should](../bugs/refused-though-it-may-have-applied.md) under the caller's own ID. The audit wants a refusal |
| `clocks` | A key expired 599 s before the deadline that its watcher had been told. That deadline was provisional, from a clock ten minutes fast. By it the time to live was 100 ms, and the key lived 1.4 s, so P64 held. After `finalize` such a deadline [can move earlier](../../docs/running/clocks.md#a-node-that-has-just-started), but the audit lets it move only later |

## Where the product missed a bound

| run | what happened |
|---|---|
| `ends` | Finished matches did not retire, at two looks (P73). Both fell within 370 s of a crash of every node, [as before](the-check-of-5bf97465.md#a-backup-counts-as-a-watch) |
| `former-groups` | A zone that was cut off during its drain could not be removed within a minute. The replicas that counted on it had fallen from 27,888 to 273, and two calls met a node that was not serving. So `cut-off-restart` was not played, here or in any other run |
| `hostile` | Beside hostile clients, one node refused five honest requests as `overloaded`, retryably, within two seconds |

The last two came while the machine was most crowded. That may explain them, but no quiet run has confirmed it.

## Two runs with a changed audit

Two runs had stopped short of their scenes, so each was made once more with the same seed and program. They overrule no failure above.

| run | change to the audit | took | what was broken |
|---|---|--:|---|
| `five-zones` | the order of keyspaces, as in `339d7fc6` | 411 s | nothing |
| `failing-volumes` | `other-release` runs `disk adopt` before it starts the node | 533 s | nothing |

## A second load and checker

Another model that wrote none of the product checked `eefc11e5` with a load and checker from outside the project, on a busy machine and a real disk. Its nine runs made 536,404 calls, with f_d and f_z each from 0 to 2,
amid kills, pauses, cuts, wipes, drains and power cuts. It planted five errors for the rules that it had added, and all were caught.

| promises | held | broken | untried |
|---|--:|--:|--:|
| [the guarantees](../../docs/reference/guarantees.md) | 51 | 7 | 100 |
| the customer's requirements | 8 | 1 | 3 |
| those of the manual's other pages | 16 | 0 | 181 |

"Held" means that at least one clause was tried and no break was seen. It overrules no known issue. No write was lost.

| broken | by | now |
|---|---|---|
| P6, P22, P34, P35, P74 | Failures within a keyspace's f_d = 2 stopped the directory, in zones of 5, 5 and 3 nodes | Such a keyspace [is refused](../bugs/a-directory-weaker-than-its-keyspaces.md#more-nodes-than-the-directory), though a change of the topology can still leave one |
| P46, and the matching requirement | With a dark zone and one more dead node, a partition could not change zones | [a known issue](../../docs/known-issues.md) |
| P28 | In eight of the nine runs, trades were refused as expired because a part has a shorter result time | a known issue |

That load ran once more on `2b28d668`, on four cores and a real disk, with 11 nodes and ten faults. Its 65,347 calls gave 437,166 checks. Only that rule of P28 was broken, 20 times.
