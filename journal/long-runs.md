# Long runs: does anything drift?

## The problem

Memory, disk and p99 must stay flat over an hour of `peak`, and no run had lasted over a minute. An hour is 360 million
operations, and we did not know whether the lab could record and check them.

## The lab

We expected to need a checker that works in windows. We measured first.

| | measured | for an hour of `peak` |
|---|---|---|
| history on disk | 159 MB after 780 s of 5,556 operations a second | about 13 GB |
| checking 6.7 million operations, on a crowded machine | 6.7 s | |
| one made-up partition of 36 million operations, as the hot one will have | 62 s on one core, 9.6 GB | |

So the hot partition sets both the time and the memory, and both fit. Windows were not built: they would have to carry
writes in doubt across their edges, in the code that everything else is judged by. The largest shard now starts first, and records
are no longer copied once more as they are sorted out. Memory still grows with the busiest partition's history.

The report gives five figures for each tenth of the run. All ten are shown because the first is not typical: the log and
the remembered results are still growing then.

## The nodes

One zone of three nodes at the city's load for each, on a machine so crowded that its latencies mean little.

| baseline, minutes in | 0.3 | 2 | 3 | 7 | 10 | 13 |
|---|---|---|---|---|---|---|
| anonymous memory of the three, MiB | 61-67 | 63-83 | 86-94 | 91-107 | 91-100 | 88-92 |
| disk, MiB | 73 | 174 | 202-204 | 203-210 | 186-207 | 185-203 |

Both level off after the second checkpoint, and then saw up and down. We had expected remembered results or dead
values in the engine to creep, and found nothing to mend.
