# One restart rule

## The problem

At `0579043e`, a zone that was put back to snapshots and started while cut off revived a partition that had left it. On nine real nodes both groups
acknowledged a version 2, and an honest restart then made the sound group drop its data. One old disk beside one lost disk forgot a write with every node up.
Honest restarts paid too: after a zone's power cut with one new disk, a dead node in a far zone stopped 36 of 48 partitions.

The cause was one requirement: that a zone which restarts while cut off must serve. So each search for a partition's successor ended on a timer of 3 s, and a disk voted
before it had been judged. Everything else repaired that afterwards: three kinds of survey, omissions, probation, lineage, boot numbers from the clock, and late watermarks.
Each mended one story, and left a narrower one. We withdrew the requirement.

## Options

| option | result |
|---|---|
| Surveys with no timer | None of the five revivals happened, but every restart of two mates waited for every dead node. A zone's power cut among 960 nodes sent 60,538 questions |
| A slot for each partition, in the directory | Safe in a model, but its cost follows partitions, and matches and the directory itself need something else. Not built |
| A mark for each node, in system partitions that survey | One dead member would stop such a partition after a power cut of all, and with it a whole zone. It would also go back with the two zones that it should expose. Its hooks are in `f5374efb` |
| A mark for each node, with keepers that only store it | Chosen. Nothing needs a survey, and the root is an ordinary partition |

The [rule](../docs/internals/protocol.md#restart) adds one condition to a vote, which on a current node is one comparison.

## Why no old disk is set aside

Overturned for [a disk that can never heal](disks-that-cannot-heal.md), which now goes once no group needs it.

The plan kept one tripwire: set a disk aside if it is shown to be old before its first vote. But a disk can catch up and vote in a cut-off zone, restart honestly, and only then
meet the evidence. To discard it is then a second failure. Telling that from a fresh rollback is what lineage was for, and every cheaper test that we found needed new state on the disk.
An old disk that must be cleared by current mates is already harmless, so evidence now only changes the standing. With that went the wait of 1.5 s at a start, and `--strict`.

The price is that two old disks in one zone cannot heal each other. They serve wherever other members clear them, and alert until an operator acts.

## Wrong guesses

- **That any node which its mates have cleared may clear others.** With one lost, one old and one absent member in each data zone, the old one heard of nothing amiss, called itself current,
  and helped to clear the other zone. A story of the protocol's tests lost a write so. Now a loss since the disk was last current ends all such claims.
- **That keepers should be near, two in each of three zones.** Four of the six were then in the other zones of the node's own `regional` partitions, which were old or down as well. Six stories on eight zones lost writes that
  surveys had saved. With one keeper in each of six zones, none did.
- **That an old node should tell leaders to count it as down.** A zone that is wholly old is cleared by the other two, and its `regional` partitions must then outlast the loss of either. They did not.

## What is left

- A vote is protected only once it is listed, and only while enough keepers remember that. One story puts back two disks of three in seven zones, with the rest silent. It lost a write before, and still does. Only waiting for every keeper would help.
- With exactly three zones, a dark one has half of each node's keepers. Another zone that then restarts as a whole refuses even its `local` partitions, which it used to serve after 5 s.
- With two zones, the directory can go back with a former group. At first that group refused but never heard of the move, so vouching revived it. Since `53966c28` its old replicas ask every zone's registrars, as do those of matches.
