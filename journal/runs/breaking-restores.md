# A second reader of whole restores and restores in place

I am a model, and wrote none of these rules. I read them at `59917890`, followed the manual on real nodes on loopback, and read the tests that they changed. Each trial ran once.

## What broke

| what | how it showed | the fix |
|---|---|---|
| **A sword was lost with no flag.** | To undo a whole restore, the manual said to back up `local@0`. That restore refuses because `guilds` is outside the cut, so the next step is to back up `local@0 guilds`. An old edition and a serving one passed for a cut. | The catalog notes which restore replaced an edition, and a cut's editions must agree. The list of editions cannot tell, once one in the middle is dropped. |
| **The game stayed down after a zone was lost during the sealing.** | After `lost restore`, each repeat failed on the hidden edition's partitions in that zone, and said to repeat it. Only a new label helped. | A restore that is under way counts no longer once a fence is newer. Its repeat begins afresh, and takes over the sealing. |
| **A repeat undid confirmed writes.** | Restore a cut, write, drop one of its keyspaces, and repeat. The catalog no longer knew the restore, so all was loaded again. | The command also looks for it by the editions that still serve, and refuses. |
| A repeat reported a success that was no longer true. | After backups A, B and A again, it exited with 0 and the game was at B. It did so too while a killed rival had every client refused. | It refuses unless all its editions serve. |
| A restore destroyed a travelling item. | It delivered a parcel with a ticket to a partition whose time had run out in the backup. | The item waits in a parcel if its destination ends sooner than its source. Asking the clock would let two runs load different keys. |
| Backups of formats 2 and 3 needed no flag. | The fault model said that they do. A transfer that ran between the reads of its ends leaves no record. | They need it, for a copy too. |
| Two old images could get one sum, by reading. | A delivery began an image with no sum at zero. So two backups with one stuck ticket matched, whatever was traded between them. | It begins at a hash of the version. |

## What held

| tried | result |
|---|---|
| Watches of a player, a deleted name, an unused name, a saved match and a newer one, across a publication | Each got `changes_gone` within 0.3 s. |
| Versions of all those afterwards, and after the old edition was restored in turn | Each was above all before. |
| A run that slept while its twin published, and three matches gave their items away and retired | It revived none. |
| A backup of editions that were being sealed, restored in place of the killed restore | The game served again, with its data. |
| One trade that names a partition by its keyspace and by its edition | Refused. |
| A lost zone after a whole restore, recovered from the backup that was restored | Whole. The old edition needs its own `lost restore` before it can be dropped. |

Tokens, imports and an unfinished upgrade were only read. So was the creation of a keyspace during its own restore, which is refused.

Left as they are:

- A copy that was only looked at makes the next whole restore ask for the flag. The manual now says so.
- If a restore into unused keyspaces is killed while it checks them, and its repeat is refused, they take no new name until its hidden editions are dropped. This is by reading.

## The arguments for the limits

Those for half of a trade, for a lagging salvage and for the revival of matches hold. Refusing for a keyspace outside the cut is caution, since it may never have traded. A finished match leaves no record, so no node can be sure of that.

## The tests that changed

| test | verdict |
|---|---|
| `recovery/kills.rs`, which was one sword short, and `swords()` | The test's mistake. A transfer's first trade leaves an unused destination with no partition, and a trial showed that the restored keyspace does not list it. The delivery creates it after the helper's only listing. The cut may also lack a match that only a parcel names, and the item then goes back. Each sword must still be there exactly once. |
| The audit's traders | Weaker, and mended. Their scans and trades were off the record, so no check saw their versions, retries, refusals or lateness. Both are recorded again, and a caller that does not crash insists under one ID. A trade's answer has no version, so only the scans' are ordered. |
| The audit's copies and `rollback` | Stricter: neither passes `--accept-loss` unasked. |
| `recovery/sides.rs`, five tests of `repeats.rs`, and one of `cut.rs` | Rightly replaced by `whole.rs`, `in_place.rs` and `drawn.rs`. Nothing replaces the restore that an older release began, which the changelog rules out. |
| `cut_transfers` | It lost the transfers that end after the backup. Mending those was given up on purpose, and the commands now name them. |
| The SDKs' market and sweeps, and the lab's stalls | Rightly replaced. Stored tickets meet faults only through the Rust SDK now, and the others in `sdks/transfers.rs`. |
| Three expected failures of `known_issues.rs` | Two became passing tests, and half of a trade is a limit. |
| Exit codes, and flags added to `lost restore`, `forks release` and restores of matches | They follow the changelog, and check the same data. |
| The lab's `failed_requests_elsewhere` | It no longer counts requests for a lost zone's `local` partitions, which nothing can serve. It is wider than that by those whose players left in the 15 s before. All are still reported. |
| The lab's `repair_s` | It now trusts the nodes' gauge, where it asked each partition. It still fails if the zone returns first. |
