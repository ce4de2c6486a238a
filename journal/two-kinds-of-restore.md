# Two kinds of restore

## The problem

A restore merged a backup into live partitions, and judged from outside whether that was safe. It listed and read every live partition, compared
"sides" by version, mended transfers, and planned deletions in the catalog. Each check could go stale before its change, and each command knew of only one keyspace.
The manual's restore of a cut of two keyspaces, under trades and with no fault, lost 118, 124 and 131 gold in three runs. Three rounds of fixes had each left a new case.

## The options

| option | verdict |
|---|---|
| More checks from outside | No check closes the gap before its change. Not built |
| Keep clients out, as FoundationDB's manual says | Nothing enforces it, and the game is down for the whole load. Not built |
| Only restore under a new name | Safe, but every client must be changed, and one player cannot be rolled back. Not built |
| **Whole, into hidden editions. Otherwise in place, behind a sum of trades that the partition checks in its own log** | Built. Each has one rule, and the command only reports |

`sides.rs`, `rejoin.rs`, `clearing.rs`, `doubt.rs`, `stand_ins.rs` and `parcels.rs` went, 1,187 lines. The crate did not shrink as we had guessed, from 9,700 lines to 8,800:
the check of room, the naming of partners and the publishing took as much again.

## What the code knew better than the design

| the design said | what we found |
|---|---|
| A copy needs no `--accept-loss`. | Only under a new name. A copy that is in use may have traded with any keyspace, and an existing test doubled a sword that way. |
| A keyspace outside the cut is checked once. | It can get its first partition during the load, and trade at once. It is checked again before the first seal, and after the last. The directory also answers for keyspaces that the token may not read. |
| Old pairs of ticket and parcel are delivered before loading. | The delivery must change the sum too. Otherwise the raw image later goes back in place unasked, with a ticket whose parcel is gone. An import only makes a new parcel of a pair, since its second run could not tell its own delivery from a key in the way. |
| Images carry the sum. | A cut rolls an image to an earlier version than the page that it reads, so that page's sum would hide a trade. Nodes give the sum before each change. |
| The command probes first, and changes nothing if any sum differs. | A second run would then leave the first one's half-loaded partitions closed, because others had traded meanwhile. It goes on, and names those. |
| The two passes go. | Without them, 13 of a salvage's 24 trades under way ended half applied: a decider that was loaded first settled with holders that had yet to go back. A salvage with trades is still closed first. |
| `--confirm ZONE` fences a dark zone. | `lost restore` does that already, so the restore refuses until it has. |
| An old image's sum is a hash of its version. | Two keyspaces can both be at version 3. Only an image of the same keyspace and cluster is sent with its own version. |

A backup pins its editions, since a sealed one still exports. Below level 4 it keeps format 5, because such a cluster may go back, and can restore only with the older release.

## What it costs

- Beginning a transfer is a trade, so it counts in the source's sum although no item has left.
- Two keyspaces that never trade still need one cut, or `--accept-loss`. A mark in each partition for "has traded abroad" would not do, since a finished match leaves none.
- `lost restore` no longer mends transfers that have tickets. It names them.

## Speed

A load is bound by round trips: 2,000 small `regional` partitions took 20.9 s at the old default of 64 at once, and 3.7 s at 1,000. The default is now 1,000,
with at most 64 MiB of images under way. On three busy cores and a test build, the default then took 4.6, 3.5 and 6.2 s, and `--parallel 1000` took 4.5, 3.5 and 6.9 s.
The restore under trades that lost gold lost none in three runs. How long clients are refused during the sealing has not been measured at scale.
