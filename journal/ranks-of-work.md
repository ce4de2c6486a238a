# Work names its rank, and one place reads the pressure

## The problem

About fifteen predicates meant that a node was under strain, and each of their users combined them in its own way. One of them, `puts_repairs_first`, was in 21 files.
[An earlier attempt](pressure.md) replaced them and changed four policies at once. It lost partitions in `chaos`, and nobody could tell which change had done that.

## What we do

**Work says what it is, and never asks how the node is.** This step changes no decision.

- Work that may be put off names its `Rank` to `admits`: routine, clients', awaited or endangered. An idle election and a request work theirs out from the partition.
- The shard's `Gauge` holds all that must be remembered, and gives one `Pressure`, which is private to the scheduler. It was spread over the backlog, the placements, the checkpointer and the background.
- The `Allowance` turns that into numbers: handoffs, spacings, the log's window and each class's quantum. The constants of five files are now side by side.
- A test of the tree fails if another file of a node reads the supply of CPU or the header's flag.

120 seeds have the same fingerprints before and after.

## What is left

- **Routine work and clients get nothing while CPU is scarce.** A ration for them is what lost partitions before, and a dozen stories in `starvation.rs` assert the refusals. `admits` is now the one place to try another.
- **The measure has several parts,** and is no single number. Merging its storm, outage and clients' delay would change the quanta of `zone-loss`, which needs runs of the whole city.
- **Elections still have `Tactics`** that follow the supply. Two of the four might hold always. We did not try that.
- **Placement and handoffs still ask `is_short_of_cpu`,** of their own node as of its peers.
