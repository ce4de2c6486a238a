# The check of the promises on `23319d84`

**No acknowledged write was lost or applied twice, no read was stale, and no trade was torn.** But the check is incomplete: it ran 6,150 of the 20,000 fresh seeds that were wanted, 3,460 of them on this commit's nodes, and five of the audit's 20 runs.
It leaves one hang of `lost restore`, a tombstone that is kept, and trades that collapse under contention.

A model that wrote none of the product checked three release builds. The machine's 32 cores were shared, mostly at a load of 70 to 300, so this says nothing of speed.

| build | what it is | what ran |
|---|---|---|
| `cdc00dce` | before timers and erasure | a first pass |
| `9cfed9b8` | with every feature | most of the second pass |
| `23319d84` | with mends of WebSockets, rewinds, purges, the streams' window and a decider below level 4 | the upgrade, stored data, one load, and the audit |

## Earlier releases

| | `cdc00dce` | `9cfed9b8` | `23319d84` |
|---|---|---|---|
| what `871cc16f` stored: keys, results, undecided trades, a backup | 243 of 243 checks | the same | the same |
| what `559070fa` stored, after `disk tie` | 243 of 243 | the same | the same |
| `871cc16f` rolls forward, back and forward amid faults, and finalizes | 184,284 calls, nothing broken | 183,411 calls, nothing broken | 225,421 calls, nothing broken |

Each early `finalize` was refused. By reading, every new message, record and command in the schema up to `9cfed9b8` waits for level 4.
The script now rolls one zone at a time, with `can-stop --alone`, since it has a keyspace with f_d = 0. On `9cfed9b8` its load ended as the recorder took its first backup, so that run made no rewind.

## Clients' records

A load from outside the project mixes puts, transactions, trades, expiry, matches, watches, moves and retries on the same few keys. Its checker rebuilds each partition's versions on a model of its own, and looks for one order across partitions.
For this check it gained reads from nearby, pushed watches, feeds, homes, a shop's line, chosen deciders, a recorder, rewinds, timers and erasures. Ten errors were planted for the new rules, and all were caught.

| faults | build | calls | checks | broken |
|---|---|--:|--:|--:|
| overlapping kills, pauses and stops in every zone, and a drain | `23319d84` | 113,843 | 945,421 | 0 |
| the same | `9cfed9b8` | 123,972 | 1,069,601 | 0 |
| one at a time: kills, cuts, stalls, clocks, wiped and old disks, dark zones | `9cfed9b8` | 293,820 | 2,299,419 | 0 |
| whole zones wiped, put back, killed and cut off | `9cfed9b8` | 121,980 | 949,771 | 0 |
| one member lags, one forgets, and the third is dead | `9cfed9b8` | 134,668 | 943,223 | 0 |
| two at once in zones of five, with f_d = 2 | `9cfed9b8` | 178,814 | 1,581,308 | 0 |
| crashes, with f_d = 0 | `9cfed9b8` | 147,947 | 1,163,535 | 0 |
| large partitions and a tiny cache: power cuts, and an upgrade of all nodes at once | `9cfed9b8` | 13,582 | 424,984 | 0 |

Three such loads on `cdc00dce` made 446,566 calls, and broke nothing. The data was in memory. The checker first took a trade that a rewind had completed for a wrong state, and was corrected.

## Verdicts

"Kept" means that some clause was tried under faults, with no break seen. It overrules no known issue.

| promise | verdict |
|---|---|
| an acknowledged write survives f_d nodes and f_z zones (P1) | kept |
| each partition is linearizable (P13) | kept |
| one value in each slot (P14) | kept, by the seeds, and as far as versions show it |
| a request applies at most once (P23) | kept |
| nothing is silently dropped (P30) | **broken on `9cfed9b8`**, by WebSockets. Kept on `23319d84`, with the same seed |
| feeds (P170): every change, in order, with its writer, partners and old values | kept. No load reached a budget, so only the seeds had such gaps |
| reads from nearby (P171) | kept |
| pushed watches (P56, P57) | kept |
| names with homes, lines and chosen deciders (P13, P160) | kept |
| continuous backup and rewinds (P175) | kept. A rewind to just before an erasure may need `--accept-loss`, as the manual says |
| timers (P180): none early, lost or paid twice | kept |
| erasure: no read, watch, retry, feed or rewind shows the value | kept. The nodes' files were not searched |
| P2, P12, P16–P20, P24, P25, P27–P29, P31–P36, P39, P43, P47, P51, P52, P58, P61–P63, P69–P71, P82, P90, P105, P115, P145, P147 | kept by the loads |
| `lost restore` can be run again (P96) | **broken** once, below |
| nothing is left of a match (P73) | **broken** in some seeds, below |
| a lost disk is replaced unasked (P6) | kept by the loads. It missed the audit's minute on the overloaded machine |
| a node that is offered too much serves what it can (P41) | **broken** by 150 open trades of 32 parts, as on `871cc16f` at this load |

## The audit

| run | build | seed | what was broken |
|---|---|--:|---|
| `crashes`: 51 scenes, with feeds, rewinds and four SDKs | `23319d84` | 411762113 | nothing |
| `lost-zones` | `23319d84` | 8146717 | nothing. A seed does not fix the timing, so this does not overrule the hang |
| `harmed-disks` | `23319d84` | 685319251 | At a load near 380, some replicas were still short a minute after a wiped disk. So `disk-old` was not played |
| `placement`, with feeds and rewinds | `23319d84` | 587831443 | nothing |
| `failing-volumes` | `23319d84` | 247145227 | Two trades met the node that ran `0579043e`, which has no such call. The audit counts that refusal against P24 and P30 |
| `failing-volumes` | `9cfed9b8` | 247145227 | The same, five times. 13,183 calls were dropped, and watches and credit stalled. All that it printed were on WebSockets, which `04dbd537` mends |
| `lost-zones` | `9cfed9b8` | 8146717 | The hang below, then a drain and one repair that did not end, and a stalled watch. It was stopped before its verdict |
| `upkeep` | `cdc00dce` | 208463243 | nothing |
| `lost-zones`, `tumults` | `cdc00dce` | 219768213, 537653148 | At a load near 290: 735 late answers, a slow repair, a removal that timed out, and three watches that could not be opened |

A further `lost-zones` on `23319d84` was stopped after two minutes, to free the machine.

## What stays open

### A restore that waits for an old match

In `lost-matches`, the audit killed a `lost restore` just as it had fenced a frozen zone, which then thawed. Six further runs in the next minute each failed with "a node has yet to drop the old match".
That is `announce_end`, which waits until no node holds a generation that was written off. A later drain was refused for that keyspace's registry. It has since been [traced and mended](../bugs/a-restore-that-waited-for-an-old-match.md).

### Fresh seeds

They came from all eight families, half of them from the last two. One of the newest takes 4.2 s of CPU here, so 20,000 would have taken the whole machine for 44 minutes.

| build | seeds | failed | |
|---|--:|---|---|
| `cdc00dce` | 800 | 576000081 | A match's only record was never offered to its feed. [Mended](../feeds.md) |
| | | 576000157 | A seal starved in a partition that kept moving. `0129dc57` settles such holds |
| `9cfed9b8` | 1,890 | 677000011, 677000437 | A false alarm: the story wiped every disk of a home before its repair. `ebb47b05` waits for that |
| | | 677000313, 677000431 | **Open.** One node that was told of a match's end kept its tombstone for as long as it was watched, up to 455 s. Neither seed has timers |
| `23319d84` | 60 | none | |
| `ebb47b05`, whose nodes are the same | 3,400, run afterwards from 88, 288, 588 and 688 million | 588000016 | **Open.** A node never caught up. It is not traced |

### The cases of `559070fa`'s bugs

On `9cfed9b8`, **119 of 137 passed**, where 123 pass on `871cc16f`. By [the last record](the-cases-and-seeds.md), twelve of the others did not pass there either, and operator/M5 and M6 now do.

| case that has gone back | why | |
|---|---|---|
| recovery/B4, B7 | Restores no longer deliver an older SDK's transfer | Copies pass. They accept a refusal, and an item that is still in its parcel |
| recovery/B10 | A whole restore shows nothing until it has loaded all | A copy that kills it before and after that passes |
| game/G3 | `--io-threads` is gone | A copy with `--apart-threads` passes |
| access/A5b | Contended trades: 0 to 0.8 a second on `cdc00dce`, beside 5 and 28 on `871cc16f` | It passed its one run on `23319d84`, with 9.4 |
| access/A5 | None of 150 open trades completes | It failed on `871cc16f` too at this load, in two runs of two |

Copies of trades/T2, T5, T9 and T10 and of recovery/B11 pass too. Those of trades accept the fate `retry`, so they may no longer strand a hold. Nobody else has read the copies.
The seven cases of restores under trades, reused IDs, fences, thawed nodes, clocks and long-dead hosts all pass.

## What the first pass found

| find | now |
|---|---|
| `lost restore` lost an older SDK's item in transit, and exited with 0 | It refuses without `--accept-loss` |
| A rewind needlessly asked for `--accept-loss` if a name was deleted during its backup, or between that and the moment | Mended. Neither recurred in the second pass |
| The SDKs' case runners passed over a `close` step that closed nothing | They count the streams again |

No other change that was read had eased a test: the receipts test, the feed check, the seeds, the audit's lost zone and its plan since `9ab94d48`, and every line that left the folders of tests and checks between `cdc00dce` and `9cfed9b8`.

## What was not tried

- The audit's other runs: among them damage, old volumes and zones, clocks, membership, hostile clients and five zones.
- So most promises of access, certificates, scrubbing and membership rest on the tests alone, as does the Python SDK.
- Object stores, `history`, a feed across a whole restore with real nodes, and the purge of erased bytes.
- Whether `status --check` sees a lost disk of a home that has listed no name.
- Anything after `23319d84`.
