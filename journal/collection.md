# When an old intent may be forgotten

## The problem

An election must reach every configuration in which something may have been committed. If intents
were never forgotten, a partition that had toured the world would need the whole world to elect a
leader. If one is forgotten too early, a committed value is lost without a sound.

We knew before writing code that DPaxos's own rule is too early, from appendix D of Matchmaker Paxos.
The question was how much later is late enough.

## Options

Each was built into the real code and given to the same seeded walks, which check after every step
that each committed value is on a replication quorum's disks.

| the floor rises when | result |
|---|---|
| any member has accepted in the new ballot (DPaxos) | Loses a value at seed 1, on 4 nodes. |
| a replication quorum has accepted *something* in it | Loses a value, for example at seed 1,882, on 6 nodes. |
| a replication quorum holds every inherited slot | No violation in any walk or model. |

The second is the tempting one, and it is right for a single value. It fails for a log because we let
a new member accept new slots while its copy of the old ones is on the way. The new ballot commits,
the old members drop their data, and the past is on the leader's disk alone. It is also far rarer
than the first, so a small test would have passed it. `tests/stories/dpaxos_collection` plays both.

We could have made the second rule right by forbidding holes. Then every repair would stop commits
for as long as a copy takes, so we kept the holes and took the third rule.

## What the rule drags in

"Holds every inherited slot" has to mean *accepted in this ballot*, also when the slots came as a copy.

- A copy is true whoever sends it, so taking a late one looks harmless. But the member may have told
  a higher candidate that it holds nothing. The old leader counts it, the floor rises, and the candidate
  trusts a promise that is now false. Seed 3,857 finds a loss when copies are not refused.
- A copy must take the sender's ballot as its stamp, or a late floor drops what the sender has counted
  on. That was the hardest mistake to catch: seed 14,445.
- A floor speaks only for lower ballots. A past member with a higher stamp keeps its data, because the
  partition has come back (seed 15).

## A wrong guess

We suspected the moment between the leader raising the floor on its own acceptor and a quorum having
it, since the floor leaks out through promises and refusals meanwhile. It is harmless. The floor is
true once the slots are replicated, and whoever drops data because of it keeps the floor in its place.
Waiting for the quorum before telling old members only keeps them useful if the new ones vanish.
