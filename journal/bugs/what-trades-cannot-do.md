# What is still open in trades

Models that built and tested trades found these. A holder H has prepared its part, and is then cut off from the decider D.

## A dark decider blocks the held keys

In one run D had committed, and a client has read its part. In another D never heard of the trade, and will fence it. H has had the same messages in both.
P160 demands the new value of a held key in the first run, and the old one in the second. So H can give neither.
If the decision were kept elsewhere, the same two runs would exist for a holder that is cut off from that place. The story is `a_hold_waits_for_a_dark_decider_until_that_is_back_or_written_off`.

That does not show that an outcome must stay unknown after a long outage. It does because results expire, as any write's do.

## A write can get its version before a part that its writer has seen

A client writes another key of H, which P37 obliges H to confirm, with a version. In the first run that client has read D's part, so H's part must have the earlier version.
In the second the part never applies, and P17 and P19 allow no version to be skipped for it. H cannot tell the runs apart, so it is wrong in one.

The first run is ruled out only if nobody can read any part before all have versions. A dark `local` holder would then block the keys and watchers of a `regional` decider, against P34.
So this order and those promises cannot all hold. While the decider is in reach, it [is mended](a-write-before-a-trade-that-it-had-seen.md).

## Those that could be mended

| bug | what it would take |
|---|---|
| A holder with a shorter result time than its decider refuses a timely ID. | The attempt needs a later time than the client's ID. But the equal times are what refuses a repeat whose decider has changed, after a keyspace was made again. Without another such guard, a refusal would become a double payment. |
| Holders cannot read more than 3.25 MiB together. | The decision would span several log entries. |
| `Outcome` at the decider shows what other parts read, to a token that covers only the decider. Those values are also stored in the decider's zones. | A result must name its partitions, or each holder keep its own share of it. |
| A part finds its partition full, room is made, and only then does the decider's condition come true. | The part's hold would cover every key. One that is stranded would then stop all writes to a full partition, deletes too, which is worse than the wrong error. Or the decider would first hold its own keys, and the full part be tried again, which is a new step of the protocol. |

The first two are now stated limits, and the others [are mended](../one-id-one-change.md).

## A reader cannot take a hold

A token with `edit` for Ada and `read` for the shop is refused a trade that only tests a key of the shop. That was taken for a regression.
But `559070fa` refuses it too, and both releases refuse a plain transaction with only that condition: all four were tried on real nodes.
A transaction needs `edit` for some key of its partition, and may then test any key that it may read.

It stays so. A part holds the keys that it tests, and the decider stores the result. A spectator could otherwise stop a partition's writers, for as long as a decider of its choice is dark.

## A second reading

A model that wrote none of this checked both arguments, and accepted each only in part.

- The first holds for a holder that is cut off from the decision. A well-connected holder need not block when one zone dies, if decisions were stored across zones.
- The second holds during a cut. While the decider is reachable, the write could wait.
