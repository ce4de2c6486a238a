# The bounds and sizes of the models

These are of `22d05d7f`. The five properties are in [the protocol](../../docs/internals/protocol.md#how-it-is-checked).

**Stories** in `tests/stories` are scripts with recorded output, and the quickest way to see the rules
at work. **Quorums** are compared with a naive twin for f_d and f_z from 0 to 2.

**Models.** Stateright explores every order of these moves, deliveries, losses and syncs. Each model
must also reach named outcomes, such as "the candidate wins after the transferee".

| nodes | f_d, f_z | moves, each at most once | always lost | states |
|---|---|---|---|---|
| 3 | 0, 0 | handoff there and back, election, 3 writes; packets repeat without limit | refusals | 124,979 |
| 3 | 0, 0 | the same, with no repeats | | 779,080 |
| 3 | 0, 0 | handoff, its resend, election, write, a crash of each node; one record per sync | | 283,867 |
| 4 | 1, 0 | handoff to a new member, election, a write in flight | the candidate's floor, and all it sends the leader | 119,857 |
| 4 | 1, 0 | the same, with the candidate in a cohort | the same | 143,639 |
| 4 | 0, 1 | replacing a data zone by snapshot, election, write | | 4,786,192 |
| 3 | 1, 0 | 2 reads, election, write | floors | 287,302 |
| 3 | 1, 0 | handoff sent twice, the transferee's crash, 2 reads, election, write | floors; candidate to transferee | 224,783 |
| 3 | 1, 0 | handoff sent twice, the transferee's crash, 2 writes, read | floors; transferee to old leader | 62,055 |
| 3 | 1, 0 | handoff sent twice, the transferee's crash, its own handoff in each run, 2 writes | floors; refusals; proposals to and from the transferee | 1,609 |
| 4 | 1, 0 | the same, and its own handoffs change the members | the same | 113,583 |
| 3 | 1, 0 | write, handoff ahead of the leader's sync, its crash, its election, write | floors; refusals; proposals and Prepares between leader and transferee | 19,386 |
| 4 | 1, 0 | the same, and the handoff changes the members | the same; transferee to new member | 73,716 |
| 4 | 0, 1 | handoff that is not declared, a witness's election for other members, 3 writes | refusals | 900,772 |
| 6 | 1, 0 | handoff to a new group, write, the transferee's crash, an election that hears only it of that group | floors; refusals; the candidate's proposals, and its Prepares to three nodes | 15,514 |
| 3 | 0, 0 | a campaign, its write and its crash; two campaigns by a node that may have heard of it; write | candidate to candidate | 102,376 |
| 4 | 0, 0 | a campaign that is won on a later floor, a rival that has only the older floor, 2 writes | floors; first candidate to the old floor | 2,191 |
| 3 | 1, 0 | a follower offloads an uncommitted value, two crashes, two elections, write | floors; refusals; three links | 186,417 |
| 3 | 1, 0 | a damaged state is reinstalled, write, checkpoint, crash, election | floors; refusals; two links | 4,890 |
| 3 | 1, 0 | an election that only a damaged voter's digest can finish, that voter's restart, write; packets repeat without limit | floors; refusals; proposals to that voter | 10,074 |
| 3 | 1, 0 | the same, where the only report of a slot is not the committed value | the same | 5,883 |
| 3 | 1, 0 | the same, where that disk is old, and the candidate has an overwritten slot above its digest | the same | 79 |
| 3 | 1, 0 | a disk goes back and hears from each of the others, election, 2 writes, read | floors; refusals; some proposals and confirmations | 340,639 |
| 4 | 1, 0 | the same while its promise is on its way to a candidate outside the group, 2 writes | floors; refusals; three links | 250,485 |
| 4 | 1, 0 | the same, while the other voter restarts and is adopted, write | floors; refusals; the candidate's proposals; two links | 11,277 |
| 5 | 1, 0 | handoff sent twice to a new group, write, the transferee's disk goes back, an election that may withdraw the hop | floors; refusals; the candidate's proposals; three links | 291,119 |
| 9 | 1, 1 | a write in flight, two disks of a data zone go back and hear from their own zone and from the others, an election with the witnesses | floors; refusals; the candidate's proposals; six links | 451,687 |
| 9 | 1, 1 | the same, while the third disk of that zone is new, and vouches in debt | the same | 450,936 |
| 9 | 1, 1 | the same, while one of the two never promises, and the election must withdraw a candidacy of the other | the same; one promise | under 52,904 |
| 9 | 1, 1 | a write in flight, a voter reports to a zone that has gone back, restarts, goes back and reports again, an election | floors; refusals; the candidate's proposals; nine links | 476,612 |
| 6 | 1, 0 | two disks have gone back to before a listed move, their reports, two elections | floors; refusals; proposals | 514 |
| 3 | 1, 0 | two disks go back in turn to before a listed write, their reports, an election | floors; refusals; some proposals | 416 |
| 12 | 1, 1 | two witnesses go back to before an election for other members, a rival's election | floors; refusals; proposals; six links | 7,342 |

Collection runs by itself in each. `EDGEWARD_MODELS=whole` empties the "always lost" column, after
which some need more than 16 GB.

**Walks.** About 70,000 seeded runs, on 3 to 28 nodes, mix all of the above with duplication, cut links,
checkpoints and new generations. Each ends by healing, and demands a commit, a read, one live intent
and no data on a node that knows the floor and is not in it. In 8,000 more, followers offload their values, and have damaged states reinstalled. `EDGEWARD_WALKS=N` runs N times as many.

**Old disks.** In 13,000 more walks, up to f_d disks at a time go back, and reports are as late as anything else. A disk that has gone back
counts for property 2 only until it has caught up. In 3,000 others the nodes are in zones, of which f_z go back as a whole. In 2,250 more, each first run also knows that its disk is new.
In 33,000 more, one write waits for its quorum while voters and reporters restart or go back between reports. After each step, a replication quorum of its voters must still hold it, abstain or be in debt.
In 10,000 more, the disks of a bare quorum go back, catch up and are lost in turn, while one of them gathers reports. None may ever deny the write. And 2,000 of the first kind also lose disks.
Twenty-one mistakes each leave out one part of the Restart rule. Each has a story that
must break a property with it and none without, and the last eleven models must catch eleven of them.

**Cohorts.** From the states that 6,000 walks reach, an election is held in both forms, and after each answer every
node must be in the same state in both. A quarter of the small walks also run with every candidate in a cohort.

**Planted mistakes.** The `mistakes` feature, which only tests enable, plants fifteen known errors.
The same walks must catch each by properties 1 to 4. Three more withdraw an intent on too little proof, and a model must catch each of those. The [journal](../checking-paxos.md)
lists them, with the bugs that these checks found.

## The model of creation

`crates/schema/tests/creation` explores every order of creations, confirmations, cancellations, writes and
deletions of one name. The shipped module makes each decision, and the real store evaluates each condition.
Any message may arrive late, many times or never, which includes every point at which its sender can die.
A cancellation may be tried at any time, and no leader ever learns that its generation has ended. In every state:

1. at most one group of members serves the name;
2. no generation that acknowledged a write has been cancelled;
3. each acknowledged write has had the next version, across generations;
4. if the directory holds no leader's entry, new nodes can get a write acknowledged after all the old ones die.

| rival creators | creations of the name | leaders of each | states |
|---|---|---|---|
| 2 | 3 | 2 | 126,541 |
| 2 | 2 | 3 | 124,715 |

Seven planted mistakes must each break a property. The model takes Paxos to be correct, and leaves out the write-off
of a lost zone. It also assumes that a leader holds its requests whenever the module says so. The simulator checks those
last two. The [journal](../checking-creation.md) has the details.

## The model of issued names

`crates/schema/tests/issued` explores one name on four nodes, with two attempts that race to create it. The shipped code makes every floor
and update, and the real store evaluates the registry's conditions and request IDs. Any message may arrive late, many times or never, which
covers a creator that dies at each step, a birth zone that is dark, and a replica that returns after everything was forgotten. The registry may
forget its results, and a node may forget a finished name or take a live one into its set, at any time. In every state:

1. the name has one first floor;
2. each slot is acknowledged once and in order, so the first transaction applies once;
3. nothing is acknowledged after a caller was told that the name has finished, unless it was restored;
4. a restored partition keeps its entry and its quorum;
5. once the entry is removed, every node can drop its record, and the entry does not come back.

One model adds a move that races the rest, and the other a restore. Each has about 200,000 states, and eleven planted mistakes must
each break a property. A commit is one step on a quorum here. The first ballot is checked with real replicas, in a model of
`crates/paxos` where the creator loses power, leads again and races an election. The write-off of a registry is left out.

## The models of the record and the seal

`crates/cluster/tests/restart` puts disks back to any history, loses them, and leaves seals behind on other hosts, while votes and listings are in flight.
No listed decision may be forgotten, nor any within the tolerance, and all members must then vote again unaided. Each of 37 planted mistakes must break
a property. The [journal](../checking-restarts.md) has the bounds.
Runs overlap only in a later bound, of a run that freezes and thaws, which [finds two losses](../bugs/a-late-question.md#the-check).
