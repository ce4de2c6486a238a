# A ballot for every handoff

## The problem

A planned move should cost one message and no election. DPaxos does that by passing the ballot itself
to the heir. We could not use that, for two reasons.

- A ballot has one intent, so the heir must go on replicating to the old leader's nodes. The leader
  has moved and the latency has not.
- Messages repeat. After A hands to B and B to C, a second delivery of A's message makes B lead again,
  in the ballot in which C leads.

## Options

| option | old leader's last proposal to heir's first | outcome |
|---|---|---|
| Pass the ballot | one message | Rejected on paper, for the reasons above. |
| The heir stands for election | a message, then a round trip to the old members, with a sync | Kept as the fallback. Nobody serves meanwhile. |
| A new ballot, declared beforehand | one message | Chosen. |

A ballot's last field is its *hop*. Only the leader can make the next one, and no other candidate's
ballot fits between the two. So the heir has nothing to learn from an election that the old leader
cannot tell it. The election's other job, making the intent known, is done by the declaration, while the
old leader still serves. `tests/stories/one_message` shows every packet in the gap: there is one.

The price is that a declared intent is live even if the handoff never happens. An election must then
reach nodes that never led, until some leader collects it. Hence warming comes before declaring.

## Each part is needed

We removed them one at a time. The seed is the first of the walks that broke, or one that did.

| without | caught at |
|---|---|
| the old leader stopping | seed 7: two values in a slot |
| the heir refusing a ballot that it has had | seed 266: a leader lacks a committed value |
| a quorum for the declaration | seed 1,424: a leader lacks a committed value |
| acceptors refusing a declaration after a higher promise | seed 5,737: two values in a slot |
| the heir syncing before its first proposal leaves | no walk; the model `an_heir_writes_in_two_lives` |

## What we got wrong

"An heir takes up a ballot only once" was not quite true. It leads on receipt, before its disk knows.
If it loses power at once, a resent handoff starts the same ballot again. Proposals were held for the
sync, so we thought that the first life left no trace. But confirmations for reads touch no disk and
were let out early, and both lives number them from 1. An answer to the first life could confirm a
read in the second, after another leader had committed. Now they wait too, until the leader's own
first vote is back. It costs a new leader's first reads one sync.

We also took "the log tail" to mean the end of the leader's log. An elected leader proposes all of its
log again, but an heir does not, and may hold an older ballot's slots beyond its own. Its next handoff
sent those, with a gap before them, and the next heir ignored it (`tests/stories/stale_tail`).
