# The check of the promises on `635a1b62`

A model ran `scripts/check-promises` once, on a release build. Of the changes since [the last check](the-check-of-7a068ba9.md) it had written only [four fixes to trades](../trades.md#what-a-second-reader-found).
Four runs at a time shared ten cores and one real disk. Other tests ran too, so the load reached 500 and a sync 620 ms. The program was mixed only with itself, and `0579043e` was the other release.

**It failed, and it is incomplete: 10 of the 19 runs had ended when time ran out, and only 1 of them kept every promise.**
None lost a write or gave a wrong answer, in 461,321 checks that nothing acknowledged is lost, 629,272 operations for linearizability, and 53,333 checks of trades.

| run | seed | took | what was broken |
|---|--:|--:|---|
| `crashes` | 175289120 | 466 s | 5. Answered by its timeout (×2) |
| `old-zones` | 138982565 | 335 s | 5. Answered by its timeout (×9) |
| `old-volumes` | 230011286 | 313 s | 5. Answered by its timeout (×19) |
| `damage` | 769503584 | 408 s | 5. Answered by its timeout (×4) |
| `lost-zones` | 22685236 | 464 s | 5. Answered by its timeout (×1); Matches outlast a lost zone (×1) |
| `ends` | 580012621 | 527 s | Nodes stay up, and repair unasked (×1); Nodes join and leave safely (×1); 5. Answered by its timeout (×124); Matches outlast a lost zone (×1); not played: ends-replaced ends-wiped cut-off-matches |
| `restarts` | 301374693 | 859 s | Nodes stay up, and repair unasked (×2); A rolling restart fails nothing (×9); 5. Answered by its timeout (×19); Health checks tell the truth (×1) |
| `tumults` | 567089168 | 508 s | Nodes stay up, and repair unasked (×1); not played: tumult-drain |
| `starved` | 641007060 | 144 s | nothing |
| `harmed-disks` | 75107470 | 237 s | Nodes stay up, and repair unasked (×1); not played: disk-stalled disk-full disk-wiped disk-founding amnesia hot-copy unsynced |

Begun, with no verdict yet: `failing-volumes` (757839498), `five-zones` (15360392), `placement` (549096851), `absences` (354889746). Not begun: `membership`, `clocks`, `former-groups`, `hostile`, `most-clocks`.

## What broke

| what | what is known |
|---|---|
| The cluster was not whole a minute after `tumult`, `ends-removed`, `minority-syncs`, `disk-old` and `no-space`, and `status --check` failed for two minutes after a restart | In `ends` the counts rose and fell from look to look. In `tumults` two partitions had no leader. Not traced |
| A backup found no leader for a registry for a minute, before the scene's fault | Running nodes kept taking each other for silent meanwhile, and other keyspaces' backups failed too |
| Six finished matches did not retire within a minute | They had been backed up just after every node crashed, which fits [a known issue](../bugs/slow-to-retire.md#what-is-left) |
| Calls to remove three nodes timed out | The removal took effect |
| Requests failed during a rolling restart | The first was `not_serving` from another node, which fits [a stalled disk](../bugs/refusals-on-an-overloaded-host.md) |
| In `five-zones`, a write timed out as a zone returned, and the cluster was not whole a minute later | Its start had taken three minutes. The count of idle partitions that were not whole went from 148 to 0 and back to 188. Not traced |
| Late answers | Those printed were 1.0 to 1.9 s late, [as before](../bugs/calls-that-waited-unread.md#what-is-left) |

This is worse than the last check, but that had its data in memory, and at least 27 cores. **Overload may explain it, and a regression is not ruled out.**
[Later runs of these seeds](the-check-of-5bf97465.md#22d05d7f), in memory and on cores of their own, had none of these slow repairs.

## What it does not cover

The audit has gained a bank that trades, and its backups. Besides [its lasting limits](what-holds-each-promise.md#the-audits-limits), it does not try:

- trades with matches, expiring keys, range deletes, `delete_partition`, players' tokens or reordered repeats, or the [known wrong order](../trades.md#the-order-of-versions) of their versions;
- `keyspace drop`, `cluster finalize`, or a node that renews its own certificate;
- the index of names on disks of `0579043e`. One drill on a single node did: with about 160 names, five prefixes listed the same as a full listing, three times over.

The build has a fault that `7dc4be15` mends: a leader could propose a tick before its creation was confirmed, and stop on an assertion. The simulator found that, and the audit did not.
