# Restores beside live partitions

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**How it showed.** By reading, and then in two tests that take one player back amid seven transfers, by `restore --partition` and by `lost restore`.

**Cause.** A transfer's safety rests on one ticket that is made once and used up once. A restore of one end unmakes a ticket, makes a used one again, or undoes a parcel that somebody has read.

| restored | in the backup | live end | before | now |
|---|---|---|---|---|
| destination | ticket and parcel | cleared | lost | delivered in the image |
| destination | nothing | parcel | dropped as an empty wrapper | the ticket is loaded with the image |
| destination | the item, and a wrapper | wrapper | right | the backup's parcel tells this from the row above |
| source | the item | ticket | doubled by a late helper | the ticket is swept |
| either | nothing of the transfer | finished | lost or doubled | the same, with a warning: [no record is left](../../docs/reference/guarantees.md#what-is-impossible) |

**Fix.** `rejoin`. These were reasoned through and not built:

- Finishing transfers after the load. A client's sweep or login can come between, and so can a crash of the command.
- Delivering live parcels, in place of making their tickets again. If the source's keyspace is restored next, the item goes back there too.
- A receipt for each finished transfer. It would have to last as long as any backup, and gold that was merged into a count could still not be taken out.

**What is left.** A salvage, a partial backup or one of format 3 is no cut, so a live parcel without a ticket may be a wrapper or not. The command names each such transfer.
An item that arrived after the backup and was passed on, while its first parcel was never cleared, is doubled like any other that the restored partition has finished giving away.

**Test.** `rolling_one_player_back_keeps_each_item_that_is_under_way` and its neighbour, in `crates/cli/tests/processes/recovery/cut.rs`.

**Cost.** One read of each live partition before the load: 8,192 a second at the default `--rate`. None in an empty keyspace.
