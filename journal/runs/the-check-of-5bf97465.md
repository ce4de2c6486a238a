# The checks of the promises on `5bf97465`, `22d05d7f` and `12b04d30`

A model that wrote none of the product made every run of `scripts/check-promises` once on each release build. Each run had four or five cores that nothing else used, though the rest of the machine was busy.
The data was in memory, so neither check says how a real disk slows things. `0579043e` was the other release.
The third check, [of `12b04d30`](#12b04d30-after-the-last-change), was made otherwise.

## `5bf97465`

**It failed: 17 of the 20 runs kept every promise, and three did not.** All seeds were fresh, and all 88 rows were tried.
No write was lost and no read was wrong, in 1,103,315 checks that nothing acknowledged is lost and 1,635,256 operations for linearizability.

| run | seed | took | what was broken |
|---|--:|--:|---|
| `crashes` | 426007093 | 406 s | nothing |
| `old-zones` | 295872394 | 274 s | nothing |
| `old-volumes` | 847243568 | 226 s | nothing |
| `damage` | 164191477 | 215 s | nothing |
| `lost-zones` | 654539491 | 285 s | 5. Answered by its timeout (×4) |
| `ends` | 162596198 | 561 s | Matches outlast a lost zone (×2) |
| `restarts` | 461018239 | 357 s | A trade is whole, once and in order (×5) |
| `tumults` | 241883380 | 330 s | nothing |
| `failing-volumes` | 135654101 | 259 s | nothing |
| `starved` | 44021855 | 87 s | nothing |
| `harmed-disks` | 264944263 | 171 s | nothing |
| `five-zones` | 554857747 | 170 s | nothing |
| `placement` | 82766934 | 158 s | nothing |
| `absences` | 731503792 | 161 s | nothing |
| `membership` | 900406083 | 191 s | nothing |
| `clocks` | 259149348 | 142 s | nothing |
| `former-groups` | 848025386 | 292 s | nothing |
| `upkeep` | 278976030 | 74 s | nothing |
| `hostile` | 936676791 | 142 s | nothing |
| `most-clocks` | 348041272 | 133 s | nothing |

| what broke | cause |
|---|---|
| Five writes that followed a trade got an earlier version than it (P160) | All five were made during `mixed-releases`, while up to three nodes ran `22d05d7f`, which has that fault. There was none before or after, nor in another run. Mixing broke nothing else |
| Four answers of 3,332,010 came 1.01 to 1.05 s after their timeout (P31) | All were from one node that had just been thawed: [a known issue](../bugs/calls-that-waited-unread.md#what-is-left) |
| Finished matches did not retire within a minute (P73) | [They had been backed up](#a-backup-counts-as-a-watch), after every node had crashed |

**[Restarts beside a dead node](#restarts-beside-a-dead-node) are not mended.** `absences` and `membership` passed because these seeds did not draw them.

One change to the product came later, and was only read. `45c140ec` resends in pieces of at least an eighth of the open log. A node's window is 8 MiB and its pieces are 1 MiB, so it sends what it did.

## `22d05d7f`

**It failed: only two of the 19 runs kept every promise.** No write was lost and no read was wrong, in 1,093,740 and 1,575,583 such checks. The program was mixed only with itself.
`ends`, `restarts`, `tumults`, `failing-volumes`, `harmed-disks` and `five-zones` had the seeds that [failed on `635a1b62`](the-check-of-635a1b62.md). None of their slow repairs came back,
so we put those down to the crowded machine and its one disk.

| run | seed | took | writes ordered before their trade | what else was broken |
|---|--:|--:|--:|---|
| `crashes` | 666974149 | 415 s | 128 | nothing |
| `old-zones` | 790640326 | 255 s | 58 | nothing |
| `old-volumes` | 111209980 | 208 s | 41 | nothing |
| `damage` | 189319563 | 222 s | 111 | nothing |
| `lost-zones` | 338347809 | 323 s | 91 | 5. Answered by its timeout (×5) |
| `ends` | 580012621 | 706 s | 297 | Matches outlast a lost zone (×3) |
| `restarts` | 301374693 | 333 s | 107 | nothing |
| `tumults` | 567089168 | 384 s | 96 | 5. Answered by its timeout (×8) |
| `failing-volumes` | 757839498 | 252 s | 62 | nothing |
| `starved` | 456477243 | 87 s | no trades | nothing |
| `harmed-disks` | 75107470 | 253 s | 43 | 5. Answered by its timeout (×4) |
| `five-zones` | 15360392 | 204 s | 20 | 5. Answered by its timeout (×49) |
| `placement` | 530247887 | 188 s | 136 | nothing |
| `absences` | 479423955 | 322 s | 60 | 5. Serves within f_d and f_z (×37); Partitions go where they should (×40); A watch may precede its partition (×2) |
| `membership` | 568292014 | 464 s | 129 | 5. Serves within f_d and f_z (×222); Nodes stay up, and repair unasked (×7); Nodes join and leave safely (×2); A watch may precede its partition (×9); not played: wrong-certificates admins |
| `clocks` | 286009362 | 144 s | 63 | nothing |
| `former-groups` | 456423994 | 326 s | 185 | nothing |
| `hostile` | 942301893 | 165 s | 19 | 5. Answered by its timeout (×1) |
| `most-clocks` | 889607781 | 183 s | no trades | nothing |

The wrong order was known, but the audit had not looked for it before. `d9b54e4b` mends it. Of the 67 late answers, those that the logs print were 1.0 to 1.5 s late.

### Restarts beside a dead node

In `membership` an added node died, and then the processes of all ten others crashed and restarted. That is [the known issue](../checking-restarts.md#what-is-left) (P34, P123).
Partitions refused for three minutes, until the audit started the dead node, and so did the calls to drain it.

`absences` showed a wider case. Two zones each had a dead node, all other processes restarted, and the operator vouched for those two zones. The third still waited for the dead nodes.
The directory should have done without it, but 37 of 48 new partitions took no write for two minutes, and the catalog did not change.

    scripts/audit -zones 4,3,3 -scenes disk-forgotten -duration 150s -seed 479423955 -partitions 1 -rest 80ms -sleepers 20 -flood 0

That showed it in two of three such restarts. In one we vouched for the third zone too, and the creations went through within seconds.
Our guess is that the vouched replicas are in debt to the third zone's, which abstain. That is not confirmed, and the simulator has no story for this case.

### A backup counts as a watch

For 370 s after a restart of the whole cluster, [no partition that has kept changes retires](../bugs/slow-to-retire.md#what-is-left). A backup has them kept too, and the state does not say who asked.
So even matches that are born after the restart wait. All five such failures, on both builds, fell within 370 s of a crash of every node. To tell the two apart needs a new stored field.

## `635a1b62` again

Two of its failed seeds were repeated on the same eight cores, beside a short third run.

| run | seed | what was broken |
|---|--:|---|
| `harmed-disks` | 75107470 | Three answers were 1.1 to 1.3 s late, from a node that had just restarted |
| `tumults` | 567089168 | In `old-candidacy`, two partitions had no leader for a minute after the last wipe, until the absent node returned |

We infer that the scene went beyond f_d. It never looked again at a node that it had once seen whole, and a node that has just started counts on a dead member for 20 s of its own.
The logs do not name the two partitions. So it is not ruled out that a node put the dead one into a new group, which would be the product's fault.

## Changes to the audit

- After each trade its caller writes another key, which must get a later version, and be in no backup without the trade.
- The run `upkeep` drops a keyspace amid trades and kills, and renews all certificates before a power cut. The check of `22d05d7f` did not include it.
- `old-candidacy` sees every node whole twice, within the same minute, before each wipe. That eased the scene, and was later undone.
- The probe of the peer port took its own timeout for a rejection, in one trial of a debug build. That may be what [an earlier check](the-check-of-7a068ba9.md#what-the-audit-does-not-cover) saw.
  The probe's closing record then tripped a debug assertion in rustls, which release builds leave out.

A second model read the last two, and found them as strict as before.

Besides [its lasting limits](what-holds-each-promise.md#the-audits-limits), the audit does not try `cluster finalize`, a node that renews its own certificate, or trades with matches, expiring keys, range deletes or players' tokens.

## `12b04d30`, after the last change

**It failed: 10 of the 20 runs kept every promise, and ten did not.** Another model that wrote none of the product made each run once, with fresh seeds. All ended, and all 88 rows were tried.
No write was lost and no read was wrong, in 1,073,005 checks that nothing acknowledged is lost and 1,467,322 operations for linearizability.

The data was again in memory, and the other builds were `0579043e` and `22d05d7f`. But seven runs at a time shared 28 cores, partly with a seed search at idle priority, and the load reached 256.
Most runs took longer than on `5bf97465`. Crowding may explain the new failures, but no quiet run has confirmed that.

| run | seed | took | what was broken |
|---|--:|--:|---|
| `crashes` | 252332249 | 448 s | 5. Answered by its timeout (×3) |
| `old-zones` | 39386265 | 281 s | 5. Answered by its timeout (×2) |
| `old-volumes` | 666023827 | 253 s | nothing |
| `damage` | 173509672 | 314 s | 5. Answered by its timeout (×5) |
| `lost-zones` | 834901785 | 664 s | 5. Answered by its timeout (×1); Matches outlast a lost zone (×2) |
| `ends` | 125877764 | 828 s | Nodes join and leave safely (×2); One call issues one name (×1); 5. Answered by its timeout (×20) |
| `restarts` | 215769742 | 554 s | 5. Answered by its timeout (×9); A trade is whole, once and in order (×1) |
| `tumults` | 43403044 | 412 s | 5. Answered by its timeout (×1) |
| `failing-volumes` | 431613856 | 275 s | nothing |
| `starved` | 576254066 | 130 s | nothing |
| `harmed-disks` | 138206135 | 276 s | 5. Answered by its timeout (×45) |
| `five-zones` | 893998263 | 264 s | nothing |
| `placement` | 503460482 | 486 s | Partitions go where they should (×4) |
| `absences` | 977876853 | 321 s | nothing |
| `membership` | 892842276 | 277 s | nothing |
| `clocks` | 597095738 | 223 s | nothing |
| `former-groups` | 745388605 | 359 s | nothing |
| `upkeep` | 825662775 | 142 s | nothing |
| `hostile` | 15367121 | 147 s | 5. Answered by its timeout (×25) |
| `most-clocks` | 532179705 | 167 s | nothing |

| what broke | what is known |
|---|---|
| 111 answers of 3,224,236 came 1.0 to 2.1 s after their timeout | 63 came in two bursts, each from one node. We did not trace them |
| One write that followed a trade got an earlier version than it | It was made during `mixed-releases`, while nodes ran `22d05d7f`, which has that fault |
| A finished match did not retire, at two looks | Both fell within 370 s of a crash of every node, [as before](#a-backup-counts-as-a-watch) |
| New: twice, the removal of a dead zone with a match's only copies got no refusal for a minute | Calls outlasted the audit's 5 s, and none was granted. By reading, the survey can spend 3 s on locating the dead match alone |
| New: a match with a life of 12 s ended before the audit had written to it | Its name was issued within a second, and the retries that succeeded got the same one. But the attempts that the audit waited for timed out or found no leader |
| New: three of twelve partitions in `commute` did not follow their writer within two minutes | They went on taking writes. An overloaded node draws nothing, but we did not confirm that these were overloaded |

The same model read two changes. `d0d225d3` alters replies only in that a map's entries are now sorted.
`12b04d30` mends a test that was wrong, since one of its snapshots could show another to be old, and leaves it as strict.
