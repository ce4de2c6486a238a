# The record of `be0321a0`

These include the runs behind [the figures of a guided build](../../docs/reference/benchmarks.md#a-guided-build). All were on two virtual machines of 32 AMD EPYC cores that ran nothing else. For each seed `871cc16f` ("old") ran its scenarios, and then `be0321a0` ("new").
Each ran under its own lab, built without line tables. The guided builds were trained while other builds ran. Every run that ended passed its checks.

    edgeward lab run scenarios/SCENARIO.toml --duration SECONDSs --seed SEED --out out

## The first machine

No run failed a request or held an election. The disk had no slow spell: no second of the new build had a p99 over 21 ms.

| `peak` | seed | stolen, % | write p50 / p99 / p99.9, ms | worst site | read | `regional`, over the round trip | CPU, µs | balanced a minute |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| old, plain, 60 s | 1 | 0.08 | 9.54 / 13.12 / 16.06 | 13.82 | 10.75 | 12.48 | 355 | 0 |
| | 2 | 0.09 | 9.66 / 13.57 / 16.77 | 14.34 | 11.14 | 12.86 | 355 | 0 |
| | 3 | 0.86 | 10.62 / 18.18 / 25.22 | 19.58 | 14.66 | 17.02 | 370 | 1,221 |
| new, plain, 60 s | 1 | 0.14 | 8.77 / 11.46 / 15.04 | 11.97 | 8.83 | 11.14 | 281 | 0 |
| | 2 | 0.04 | 8.51 / 11.01 / 14.40 | 11.46 | 8.45 | 10.82 | 270 | 0 |
| | 3 | 0.07 | 8.70 / 11.90 / 15.87 | 12.67 | 8.77 | 11.52 | 276 | 0 |
| old, guided, 30 s | 1 | 0.30 | 8.90 / 12.22 / 15.30 | 12.99 | 9.60 | 11.65 | 340 | 2,042 |
| | 2 | 0.17 | 8.38 / 11.39 / 15.30 | 12.10 | 9.02 | 11.01 | 320 | 0 |
| | 3 | 0.33 | 8.57 / 11.90 / 15.81 | 12.61 | 9.09 | 11.39 | 321 | 0 |
| new, guided, 30 s | 1 | 0.05 | 7.97 / 10.30 / 13.95 | 10.69 | 8.10 | 10.11 | 224 | 4 |
| | 2 | 0.39 | 8.26 / 10.88 / 14.34 | 11.14 | 8.13 | 10.62 | 231 | 0 |
| | 3 | 0.04 | 7.87 / 10.69 / 14.66 | 11.26 | 7.87 | 10.37 | 221 | 0 |

| `rush-hour`, plain, 30 s | seed | stolen, % | write p50 / p99, ms | CPU, µs | near move; a write after it, ms | `regional` near move; far move, round trips | a write after that, ms over it | follow, s | failed moves | balanced a minute |
|---|--:|--:|---|--:|---|---|--:|--:|--:|--:|
| old | 1 | 0.15 | 10.69 / 16.77 | 378 | 26.37; 18.30 | 1.63; 4.61 | 78.85 | 6.00 | 0 | 0 |
| | 2 | 0.04 | 10.56 / 16.51 | 381 | 25.98; 18.05 | 1.65; 4.67 | 57.86 | 10.42 | 9 | 1,140 |
| | 3 | 0.05 | 10.37 / 16.51 | 376 | 25.86; 17.79 | 1.62; 4.67 | 47.36 | 6.75 | 0 | 586 |
| new | 1 | 0.03 | 9.09 / 12.74 | 316 | 20.99; 15.10 | 1.52; 3.28 | 16.64 | 5.96 | 0 | 1,264 |
| | 2 | 0.04 | 9.22 / 12.99 | 328 | 20.22; 15.17 | 1.49; 3.33 | 16.38 | 6.46 | 0 | 208 |
| | 3 | 0.86 | 10.43 / 16.77 | 346 | 26.50; 17.92 | 1.62; 3.39 | 19.45 | 6.59 | 0 | 30 |

The old build met 15 ms in two runs of `peak` here, and had 21 to 23 on an earlier host. So much of the difference from earlier records is the host. What compares is the two builds in one table.

## The second machine

Its host was busy, and more so for the new build. The share stolen is of the seconds before the loss. Each run held 5,100 to 5,500 elections before it, where a node has been killed in each other zone.

| `zone-loss`, plain, 60 s | seed | stolen, % | write p50 / p99 before, ms | failed; elsewhere | recovery p99; slowest; remote, ms | bystanders at first; worst; later, ms | repair, s |
|---|--:|--:|---|---|---|---|--:|
| old | 1 | 3.55 | 12.03 / 20.35 | 344,267; 343,921 | 1,262; 1,311; 1,278 | infinite; infinite | unfinished |
| | 2 | 7.13 | 13.76 / 28.42 | 239,240; 238,948 | 1,163; 1,311; 1,196 | 1,303; infinite | 37.2 |
| | 3 | 1.31 | 11.20 / 21.50 | 448,786; 448,473 | 991; 1,253; 1,008 | 2,572; infinite | 39.9 |
| new | 1 | 0.54 | 11.26 / 22.40 | 353; 0 | 1,073; 1,491; 979 | 60; 113; 113 | unfinished |
| | 2 | 9.77 | 12.93 / 25.22 | 372; 0 | 1,253; 1,483; 1,147 | 114; 168; 168 | unfinished |
| | 3 | 19.39 | 16.06 / 34.56 | 506; 0 | 1,417; 1,475; 1,450 | 537; 680; 145 | unfinished |

The zone came back after 39 s. The new build had finished no repair by then, and the old one two, so **the repair may be slower**. The slowest recovery was slower in all three runs.

**`capacity` has no figure that counts.** It ran once for each, under the new lab, in memory, with steps of 2 s from 60,000 a second and holds of 10 s. The old build held 73,524 at a p99 of 13.95 ms, and its most was 186,265.
Our own limit of 130 s ended the new build's run before its checks. It had held 165,341 at 10.9 ms and 42 µs a write, and missed at 182,979 with 16.8 ms. There was no time for the other two rounds.
