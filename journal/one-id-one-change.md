# A request ID changes each partition once

## The problem

Only a trade's decider remembered its request ID. On real nodes, with no fault, one buyer paid twice under one ID in three ways:
by two trades with different sellers, by a write and then a trade, and by the reverse. Only the first was a known issue.

## Options

| option | verdict |
|---|---|
| Give each ID one home, which decides all its trades. | A cut-off zone cannot reach the home (P37), and plain writes would have to ask it too. |
| A holder remembers the ID when it commits. | Between the hold and the commit, a write to another key could take the ID. |
| **A holder marks the ID when it prepares.** | Chosen. The mark is a stored result with the trade's fingerprint, so a plain write finds it with the lookup that it makes anyway. |

A holder now stores two receipts for a trade, where it stored one. A plain write does nothing new.
Trades that share no partition stay two requests, as two plain writes do.

The model in `schema/tests/trades` races two trades and a write under one ID, and finds the double payment if holders do not mark.
The simulator draws such calls from seed 400,000,000 on.

## Results that stay in their zones

A decider stores all parts' results, so a confined keyspace's values reached other zones' disks.

| option | verdict |
|---|---|
| Each holder keeps its own results. | Every retry and `Outcome` would have to gather them from all parts. Not built. |
| Refuse every such trade. | It would refuse the usual case, of one confined keyspace and some free ones. |
| **Choose a decider within those zones, and refuse if there is none.** | Chosen. It may be less durable than the usual one. |

That changes the decider at `finalize`, and a retry must not apply again at the new one. The marks settle it: a holder that has the
trade's result sends the coordinator to itself, and one that has its mark decides nothing.

The first design prepared all holders at once. In a retry across `finalize`, a third part's condition then failed before the old
decider had answered, and the new decider would have recorded that failure for a trade that had applied. That was found by reading.
So the usual decider prepares first, which costs these trades one more commit. Matches never take the decision over, since one that has
finished refuses to prepare, and so could not say that it had decided.

## A part that finds no room

It held only its own keys. Room could be made elsewhere, and only then the decider's condition come true, so `partition_full` was the answer of no moment.
Now such a part keeps out every write until the decision, and starts again while another hold may write. So a full partition takes no deletes while
that decider is dark. An earlier note judged that worse than the wrong error, but a delay is allowed and a wrong answer is not.

## A server with a narrow token

Nodes took every narrow token for a player's, whose IDs are private. If such a server sent another's request first, both applied.
A true player [cannot count as first](bugs/request-ids-and-tokens.md#why-a-player-that-comes-first-cannot-count), so the token must say which it is: `shares_request_ids`.
A key that signs only players' tokens cannot grant it.

## A trade in a roll from `559070fa`

A coordinator of that release sends steps that get a key which they wrote, and would tell its version as 0. A newer leader waited for level 3, so the call ended as `unavailable`.
Level 2 cannot serve it rightly, since its decider never learns the holders' versions. The leader now reads the catalog at the root, and refuses.
The old node can decode only one fitting failure, which names level 2, but gives the right step. With two of three nodes upgraded, all three answer `no_such_route`.
