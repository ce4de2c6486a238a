# Request results are pages too, divided by their IDs' time

## The problem

Every write leaves a result that must be found again for 2 minutes, on whichever replica leads by
then. At 400,000 writes/s that is 48 million results on a node: too many for memory, yet every write
must first look for its ID among them, and nearly never finds it.

## The choice

IDs begin with their issue time, so results sorted by ID are nearly in order of arrival. Each page
holds one range of IDs, and the head knows its highest. A new ID is usually above that, or a few
places from the end of the newest page, which is in memory. A seal writes results out and frees their
memory; once the horizon passes a page, it is dropped unread. A lone put's result is its ID, a 64-bit
fingerprint of its body and its version: 32 B in memory, and 21 B in a page.

We first meant never to rewrite a page: fill them in order of arrival, and look in each one whose
range covers the ID. That failed on paper, so it was not built. One client whose clock is 30 s behind
makes every page 30 s wide, and then each of its IDs is covered by 30 s of pages: about 1,500 on a
partition that takes 50,000 writes/s. With ranges that do not overlap, a lookup reads one page at
most, and the price is that a late ID rewrites that page at the next seal.

Measured as in [pages and hashing](pages-and-hashing.md), with one ID in ten 30 s late:

| | apply, ns | saved, B a write |
|---|---|---|
| one partition | 244-429 | 21 |
| with late IDs | 351-572 | 34 |
| 10,000 partitions | 863-1,051 | 141 |
| with late IDs | 1,132-1,551 | 169 |

Those pages came from memory. On a node, each one that is reopened also costs a read from the engine.

## Two things that are easy to get wrong

**The horizon is checked before the results.** Old results are dropped at a seal, and replicas seal
at different times. Answering from a result that happens to be still there would make them disagree.

**"From the future" is a recorded result.** It tells the client that the write was not applied. If
it were not recorded, a duplicate still on its way could reach a leader with a later clock, and be
applied after all. A record stays until the horizon passes its ID, though, so an ID from the year
3000 would stay for good. IDs more than a day ahead are therefore refused without one. What is left
open is a leader whose clock is over a day slow, on a partition that has seen no better time.

## What it leaves

A partition that goes quiet keeps its last 2 minutes of results on disk until its next command and
seal. Results do not count toward a partition's size limit, and a transaction's result includes what
it read, up to 1 MiB. That turned out to be a fault, which [a budget](result-budget.md) has since mended.
