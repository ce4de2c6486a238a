# Transfers are trades

## The problem

An item could cross partitions in two ways: by a trade, or by a [ticket and a parcel](transfer-tickets.md). Each restore, copy and deletion had to know both.
And a missing ticket meant either "delivered" or "its partition was deleted", so `finish` reported success for an item that it had just destroyed.

A script tried three protocols as a client of unchanged nodes. Two finishers raced for each of 90 items, and a third of the destinations and a third of the sources were deleted first.

| protocol | lost in silence |
|---|---|
| tickets | 30 |
| a parcel with no ticket under the old prefix, and an old SDK as finisher | 90 |
| a parcel under a new prefix, delivered by a trade | 0 |

## The rule

An item is always in exactly one partition, and leaves it only by a trade. [The reference](../docs/reference/transfers.md) has the steps.
`transfer` is a read and a trade, where it was a read and four writes. Its speed was not measured.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| How does `begin_transfer` check the destination? | By a trade that is no smaller than the delivery. | A read and a plain write are cheaper. But at level 1, or with a large item below level 4, they make a parcel that nobody can deliver. The two extra conditions are there for their size: with short keys the delivery was otherwise the larger trade. |
| What if the destination has finished? | The item goes back to its old key. | The first design left it in its parcel. Then the manual's loop at login fails at that parcel for ever, and never reaches the later ones. |
| What does a copied parcel do? | It names its own keyspace, so the SDK sees that it is a copy, and stays inside that. | A ticket used to keep a copy from delivering twice. Without one, a copy would put a second item in the live keyspace. Rewriting parcels in `restore` and `import` would mend only the copies that those make. |
| How does a loser of the race learn the outcome? | From a receipt in the source, for ten minutes. | With no receipt each loser would report an unknown outcome. A lasting one would fill the partition. |
| Where are new tickets refused? | In the frontend, and only in the shape of the old first step. | In the log, a hold from level 3 could fail at its commit, and an import could not bring a stored ticket. Safety needs neither: a late ticket still delivers. |
| How is a stored ticket finished? | By its two plain writes. | A trade would refuse a large item below level 4, and could not deliver from a match that has ended. |

## What a larger trade touched

A trade could take 256 KiB, so a 1 MiB item could not have moved. Level 4 allows 1,088 KiB. Two other limits were derived from the old one:

- A decision carries the decider's part and the holders' results in 4 MiB. So a large part now leaves the holders that much less to read.
- A salvage's holds were checked against twice the limit on stranded ones. One largest hold on top of that limit could pass it, so the bound now has the trade's size in it.

While a large hold lasts, its partition takes no other trade of the same second. Those wait and try again.

## What is left

A transfer with a stored ticket loses its item if its destination is deleted. None is begun after `finalize`. Take two histories, which `tickets` in the process tests plays.
In one, Bob is deleted with the ticket. In the other, a finisher delivers the sword and crashes, Bob passes it on, and he is then deleted. Both leave a parcel with Ada and nothing with Bob.
His version differs, but no record says what it was when the ticket was made. The first history needs the sword delivered or given back, and the second needs it not to be. So no finisher can move it exactly once.

| refusing in both | verdict |
|---|---|
| Keep a parcel that has no ticket, unless the destination still has the item | [Tried](transfers-by-trade.patch) in the Rust SDK. It ends the false success. But a sound transfer whose item was used then never ends, and the manual's loop at login stops at it for good, before all later parcels |
| Move such a parcel to a key that no SDK lists | It would keep the value for a person to judge, and deliver nothing. The older SDKs, which are the ones that made such parcels, would still delete it. Not built |
| Refuse to delete a partition that has a ticket | An expiry, the end of a match and a lost zone cannot be refused |

A parcel that is deleted with its source goes as any key does, with either kind of transfer.
