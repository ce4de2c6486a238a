# The record of `5a9ce486`

These are all the runs behind [the benchmarks](../../docs/reference/benchmarks.md#figures), on one virtual machine of 32 AMD EPYC cores that ran nothing else.
For each seed the release `bf22d2d2` ("old") ran the three scenarios, and then the new build did. That was `5a9ce486` without `b6a63c36`, which changes only `lost restore`, and `941afd60`, which adds a test.
Both were plain release builds without line tables, each under its own lab. No run warmed the machine up, and none was repeated or left out.

    edgeward lab run scenarios/SCENARIO.toml --duration SECONDSs --seed SEED --out out

**All 18 runs passed their checks, with no violation in 98 million operations.** `peak` and `rush-hour` had no failed request, failed move or election. Times are p99s in ms, unless a column says otherwise.

| `peak`, 60 s | | write p50 / p99 / p99.9 | the p99's `sync` stage | worst site | read | `regional`, over the round trip | CPU, µs | balanced a minute | stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 7501 | old | 9.41 / 20.22 / 28.67 | 12.7 | 20.86 | 9.47 | 19.84 | 280 | 1 | 0.66 |
| | new | 9.22 / 18.69 / 33.02 | 11.4 | 19.71 | 9.41 | 18.3 | 306 | 46 | 0.08 |
| 7502 | old | 9.15 / 16.64 / 29.06 | 8.5 | 17.28 | 9.15 | 16.06 | 288 | 0 | 0.48 |
| | new | 9.54 / 18.18 / 30.34 | 10.3 | 19.45 | 9.79 | 17.54 | 321 | 51 | 0.1 |
| 7503 | old | 8.9 / 15.74 / 147.46 | 7.4 | 16.64 | 8.96 | 15.36 | 283 | 2 | 0.06 |
| | new | 9.47 / 18.69 / 29.18 | 11.1 | 19.58 | 9.47 | 18.3 | 299 | 9 | 0.2 |

| `rush-hour`, 30 s | | write p50 / p99 / p99.9 | the p99's `sync` stage | worst site | read | CPU, µs | balanced a minute | stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 7501 | old | 10.43 / 41.47 / 153.6 | 33.8 | 149.5 | 11.9 | 335 | 850 | 0.1 |
| | new | 9.73 / 15.17 / 151.55 | 4.8 | 149.5 | 11.39 | 343 | 390 | 0.03 |
| 7502 | old | 9.73 / 15.81 / 147.46 | 5.8 | 17.79 | 10.69 | 333 | 0 | 0.49 |
| | new | 10.88 / 20.61 / 148.48 | 10.9 | 23.68 | 12.54 | 374 | 2,340 | 0.13 |
| 7503 | old | 9.54 / 15.62 / 146.43 | 5.8 | 16.64 | 10.5 | 328 | 10 | 0.16 |
| | new | 11.14 / 31.74 / 148.48 | 23.6 | 34.56 | 11.9 | 339 | 16 | 1.07 |

| its moves | | a write after one in a zone | after one between zones, over the round trip | a move in a zone | a `regional` one, round trips | between zones, round trips | following, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 7501 | old | 37.38 | 25.47 | 67.07 | 2.59 | 4.26 | 6.88 |
| | new | 16.32 | 18.94 | 21.89 | 1.53 | 3.31 | 6.85 |
| 7502 | old | 17.15 | 18.94 | 23.3 | 1.59 | 3.41 | 6.46 |
| | new | 20.86 | 21.63 | 33.53 | 1.85 | 3.54 | 6.49 |
| 7503 | old | 16.51 | 17.41 | 23.81 | 1.58 | 3.34 | 6.98 |
| | new | 36.1 | 29.18 | 55.55 | 2.22 | 3.97 | 6.98 |

| `zone-loss`, 60 s | | write p50 / p99 before | CPU, µs | failed elsewhere | recovery; the slowest | from other zones, over the round trip | bystanders' first 5 s; their worst | elections | stolen before; in the fault, % |
|---|---|---|--:|--:|---|--:|---|--:|---|
| 7501 | old | 9.73 / 15.1 | 334 | 0 | 913; 1,253 | 856 | 76; 85 | 4,854 | 0.1 |
| | new | 10.18 / 15.36 | 358 | 0 | 942; 1,286 | 799 | 83; 114 | 4,927 | 0.15; 0.32 |
| 7502 | old | 10.37 / 32.51 | 331 | 0 | 942; 1,278 | 909 | 50; 76 | 4,809 | 0.54 |
| | new | 10.3 / 17.02 | 359 | 0 | 909; 958 | 889 | 110; 226 | 4,986 | 0.03; 0.3 |
| 7503 | old | 9.54 / 13.89 | 335 | 0 | 1,016; 1,262 | 954 | 160; 285 | 5,290 | 0.12 |
| | new | 17.02 / 67.58 | 379 | **316,766** | 1,786; 1,802 | 1,614 | over 1% failed in both | 5,337 | 1.37; 1.21 |

No repair finished before the zone came back. The old lab does not report the time stolen in a fault.

## What they show

**Neither build met 15 ms in any run of `peak` or `rush-hour`, and the new one was the worse in two pairs of three in each.** Every run of `peak` had a [slow spell of the disk](../distinct-blocks.md) of 10 to 35 s.
Outside the spells a second's p99 was mostly 12 or 13 ms in the new runs, and 11 to 13 in the old. The median of 13.4 ms at [`0078ca98`](peak-at-0078ca98.md) came with milder spells, on another machine.

**The new build took more CPU in all nine pairs,** by 2 to 13%. At peak the medians are 306 and 283 µs. That is not traced. The counterfoil's writers explain about 3 µs.

**One new run of `zone-loss` failed 316,766 requests outside the lost zone, and that is not traced.** The failures began in the loss's first 5 s. Its writes were slow before the loss, and it had the most stolen time of all the runs.
We kept neither its report nor its logs, so we cannot tell the machine's part from the code's. No run of the old build failed so, in these three or [three earlier ones](what-slowed-peak.md), nor did three of `5ec1c273`.

[The wave of balancing](../bugs/spares-woken-by-a-stand-in.md) is gone from these runs of `peak`. One new run of `rush-hour` and one of `zone-loss` still made 2,300 such moves a minute.
