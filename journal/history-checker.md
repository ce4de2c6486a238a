# Checking every operation of a run

Ten minutes of the city is 60 million operations, and six million of them are on one partition. A
bug that loses one write in ten million would pass any sample, so all of them have to be checked.

## Search, or believe the versions?

A general checker searches for an order. Every answer here carries the partition's version, which
*claims* an order, and a claim only has to be verified: sort by it, sweep once to hold it to real
time, and replay it against a model. If that succeeds, it is a linearization, whatever the versions
were made from. Lying versions can fail a good history, but cannot pass a bad one.

Both were run on one partition of random, correct histories, with about three operations in flight
(one core of a busy machine):

| operations | by versions | by versions, then Porcupine |
|---|---|---|
| 1,000 | 0.4 ms | 4 ms |
| 10,000 | 4 ms | 60 ms |
| 100,000 | 35 ms | 1.9 s |
| 3,000,000 | 1.5 s | not tried: it keeps a bit per operation for every state that it visits |

So the versions judge everything. Porcupine judges a sample of partitions of up to 5,000 operations,
as a guard against a mistake in the first checker's reasoning. A record takes 23 to 30 bytes on disk
and 120 or more in memory, so records are spilled to files by partition, and checked a file to a core.
The 1.5 million operations of a 15-second run of the city took 0.5 s.

## Writes with unknown outcomes

Such a write may have made any version that no acknowledged write claims. With k of them and k such
gaps there are k! ways to match them up, and a wrong guess may show only thousands of operations
later. Three answers were considered:

- **Search.** Exact, but it can run out of time, and just when faults were worst.
- **Ask.** The lab sends the write again under its ID until it learns the outcome. That leaves almost
  none, but the simulator must also test clients that give up.
- **Doubt.** Count the gaps against the writes that had been sent by then. If only one can be meant,
  replay it. Otherwise take the next answer's word for the keys that they touch, provided that one
  of them can have written that value, each put being good for one version only.

The lab asks, and the checker doubts. Doubt never blames a correct history (3,000 random ones, with
up to half the outcomes unknown, are in the tests), but it can miss a fault. To see how often, one
counter's answer was made wrong by one, in 2,000 histories of 200 operations:

| outcomes unknown | found |
|---|---|
| none | 2,000 |
| 1% | 1,998 |
| 10% | 1,969 |
| 30% | 1,876 |

That is why reports give `doubtful_versions`, and why every partition that has one also goes to
Porcupine, if it is short enough and has at most eight unknown writes. That last limit came from an
overloaded run that left 88,000 of them: Porcupine gave up on 1,483 partitions after a second each,
and the check took 67 s.

## Clocks

Allowing every comparison a slack of 20 ms would hide a read that is stale by 5 ms, and most of a
partition's requests come from one machine. So each record names its clock, and only times from two
different clocks get slack. The sweep keeps the earliest return on each clock to make that cheap.

## A wrong guess

The first version assumed that deleting an absent key makes no version, and had a special case for
deleting an empty partition, whose answer would not say whether it did. The store makes a version
for every delete. Following it removed the special case.
