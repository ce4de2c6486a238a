# A lost disk is replaced before anything else

## The problem

On [half a core](starved-nodes.md#half-a-core-still-loses-partitions), the last partitions of a lost disk were sometimes still waiting when the next disk went.
Their logs showed two kinds of waste, and stories then showed that the first needs no starving.

- **A partition has one plan at a time**, and a move could hold that place for 20 s. Each new move also cancelled the repair.
- **An election kept the lost disk in its configuration.** The repair came after its collection, and a restart in between began all that again.

## What we tried

`chaos` ran for 600 s on half a core, with 16 seeds. For each seed, the three versions ran side by side on one machine, with extra logging.
We counted the replicas that still named a lost disk 30 s after it went, over the first 24 disks.

| | left at 30 s: median | sum | most | runs that lost partitions |
|---|---|---|---|---|
| with the [roster](roster.md) (`2e22946`) | 29 | 1,780 | 960 | 1: 75 partitions |
| and moves wait for the repair (`3428aff`) | 16 | 1,481 | 639 | 1: 143 partitions |
| and elections and rescues name the node's new disk (`23fdc22`) | 1.5 | 951 | 724 | 0 |

We had expected most from the second row. **It was better on 10 seeds and worse on 4, which proves nothing.** We kept it for its stories: without it, a slow move
keeps a healthy machine from repairing at all. The third row was better than the first on 11 seeds and worse on 3. One failure in 16 against none is no evidence by itself.

Both failures were of seed 7005. In one, a zone's second disk went 55 s after its first, and both other members had been restarted twice meanwhile. Each election
that followed had kept the lost disk. In the other, the first disk was a copy in doubt, and was given up only 28 s before the second went.

## What a review added

- A move that had waited for the repair could overtake a later one. Those who wait now go back to the *front* of the line.
- We had exempted drains, and a slow one held up the repair just as a move did. Only a node that is stopping is exempt now.
- **A drain used to hand over as soon as a quorum had the data**, so the partition had two copies for a while, for no good reason. A move that nobody waits for now waits for all its copies, for up to half of its time.

The price is that a move of a partition with a lost disk takes one more handoff, and up to a second more if the partition is large.

## Afterwards

With the reviews' changes (`57172b1`, with extra logging), no run lost a partition or broke a check:

| `chaos` | runs | seeds |
|---|---|---|
| half a core, 600 s | 18 | 7005 three times, and 15 fresh ones |
| one core, 1,200 s | 9 | 576050248 six times, and 3 fresh ones |

On `140d367`, four of ten runs of the first kind had failed, and four of fourteen of the second. Those were on another machine, so only the first table compares like with like.
For any pace of lost disks there is still a machine too slow to keep up.
