# What slowed `peak`

At `5ec1c273`, `peak` and `rush-hour` looked worse than the last release, whereas [`0078ca98`](peak-at-0078ca98.md) had looked better. We suspected the counterfoil and the balancer.
**The worst p99s are the disk's [slow spells](../distinct-blocks.md). Beneath them was one bug of placement, and the counterfoil costs little.**

All runs are plain release builds, on virtual machines of 32 AMD EPYC cores that ran nothing else, with a fresh one for each table. All passed their checks, and none is left out.
Times are in ms, and CPU is in µs for a write and its read.

## `5ec1c273` beside the release

For each seed `bf22d2d2` ("old") ran first.

| | seed | | write p50 / p99 / p99.9 | read p99 | CPU | balanced a minute | stolen, % |
|---|---|---|---|--:|--:|--:|--:|
| `peak`, 60 s | 7401 | old | 12.93 / 32.26 / 47.62 | 16.77 | 286 | 4 | 9.84 |
| | | new | 9.73 / 15.49 / 21.76 | 10.56 | 329 | 1,288 | 0.71 |
| | 7402 | old | 9.47 / 17.15 / 34.3 | 9.73 | 312 | 979 | 0.09 |
| | | new | 10.62 / 27.65 / 44.03 | 11.52 | 369 | 3,729 | 0.11 |
| | 7403 | old | 9.22 / 17.54 / 48.64 | 9.02 | 302 | 606 | 0.07 |
| | | new | 9.47 / 22.4 / 38.4 | 8.96 | 283 | 11 | 0.11 |
| `rush-hour`, 30 s | 7401 | old | 12.67 / 28.29 / 156.67 | 15.42 | 314 | 0 | 5.97 |
| | | new | 12.99 / 38.66 / 156.67 | 13.06 | 362 | 2,148 | 0.21 |
| | 7402 | old | 9.98 / 25.34 / 74.24 | 11.14 | 339 | 1,244 | 0.08 |
| | | new | 11.33 / 46.59 / 112.64 | 11.84 | 364 | 1,728 | 0.08 |
| | 7403 | old | 9.73 / 15.81 / 147.46 | 10.11 | 338 | 1,276 | 0.09 |
| | | new | 11.14 / 24.58 / 149.5 | 13.25 | 380 | 3,504 | 0.1 |

In `zone-loss`, for 60 s, no request failed elsewhere, and no repair finished.

| seed | | write p50 / p99 before | bystanders' p99 | their worst | CPU | elections | stolen, % |
|---|---|---|--:|--:|--:|--:|--:|
| 7401 | old | 10.43 / 19.97 | 245 | 2,130 | 338 | 4,931 | 0.71 |
| | new | 9.79 / 14.08 | 164 | 207 | 344 | 5,218 | 0.06 |
| 7402 | old | 11.78 / 24.7 | 90 | 177 | 311 | 5,177 | 0.1 |
| | new | 9.79 / 15.04 | 93 | 1,253 | 345 | 5,279 | 0.05 |
| 7403 | old | 9.73 / 16.77 | 69 | 80 | 335 | 4,886 | 0.11 |
| | new | 11.01 / 17.92 | 58 | 352 | 374 | 6,297 | 0.2 |

## The two suspects

[A patch](what-slowed-peak.patch) of `a759a9a5` has the switches, and the script as it was for the next table. One switch stops all shedding and packing.
Another changes the counterfoil from second to second within a run: as it is, with no sync, and with no write either. Those cells are the median second's p99.
`peak` ran for 45 s and `rush-hour` for 30, in this order. The last two runs left the counterfoil alone, so they show the noise.

| | seed | shedding and packing | write p50 / p99 | the p99's `sync` stage | CPU | balanced a minute | counterfoil: whole, unsynced, none | stolen, % |
|---|---|---|---|--:|--:|--:|---|--:|
| `peak` | 7411 | on | 9.79 / 16.13 | 6.9 | 338 | 2,391 | 14.7, 13.5, 13.9 | 0.64 |
| | | off | 9.54 / 13.5 | 4.2 | 329 | 1,605 | 13.4, 13.1, 12.9 | 0.25 |
| `rush-hour` | 7412 | off | 11.78 / 35.58 | 27.3 | 367 | 2,332 | 19.6, 26.0, 25.0 | 0.17 |
| | | on | 9.98 / 15.42 | 5.6 | 352 | 1,298 | 14.4, 13.8, 14.5 | 0.1 |
| `peak` | 7413 | off | 9.79 / 15.74 | 7.1 | 339 | 3,053 | 14.5, 14.5, 14.1 | 0.07 |
| | | on | 9.54 / 16.51 | 8.6 | 328 | 3,141 | 14.2, 13.6, 14.3 | 0.05 |
| `rush-hour` | 7414 | on | 9.92 / 20.22 | 12.1 | 341 | 1,204 | 21.3, 17.2, 16.3 | 0.04 |
| | | off | 9.98 / 14.98 | 5.3 | 349 | 1,130 | 14.7, 14.9, 13.8 | 0.08 |
| `peak` | 7402 | on | 9.98 / 24.19 | 16.5 | 342 | 1,577 | (14.1, 14.1, 13.9) | 0.21 |
| | | off | 10.11 / 22.66 | 15.1 | 346 | 2,624 | (14.6, 14.6, 15.0) | 0.06 |

**The counterfoil adds about 0.4 ms to a second's p99, which is also the noise.** Its writers take 0.10 to 0.17 of the nodes' 17 cores. This cannot show whether it brings a spell on sooner. The files in `names/` were not tried.

**Shedding and packing were a wrong guess.** The moves went on without them, and began 26 to 28 s into every run. They were partitions that joined a copyset, 30 s after the set-up.

## The set-up's handoffs

These runs of `peak`, for 45 s, logged every handoff. "Stay" keeps the followers of a node that leads in place of its site's first. "Pack" packs leaders whether or not they seem to fit on one thread.

| seed | | first nodes that were slow in the set-up | sites led by a spare node | write p50 / p99 | CPU | balanced a minute | stolen, % |
|---|---|--:|--:|---|--:|--:|--:|
| 7421 | as it was | 1 | 1 | 10.11 / 15.49 | 332 | 1,529 | 1.37 |
| | stay | 0 | 0 | 9.22 / 12.86 | 310 | 0 | 0.43 |
| | pack | 1 | 1 | 9.47 / 13.31 | 330 | 2,229 | 0.17 |
| 7422 | stay | 1 | 0 | 9.02 / 12.42 | 305 | 3 | 0.08 |
| | pack | 0 | 0 | 8.77 / 11.58 | 287 | 1 | 0.05 |
| | as it was | 0 | 0 | 8.64 / 11.52 | 284 | 0 | 0.04 |
| 7423 | pack | 2 | 1 | 9.41 / 13.06 | 326 | 2,028 | 0.29 |
| | as it was | 3 | 3 | 10.05 / 15.42 | 357 | 4,292 | 0.09 |
| | stay | 1 | 1 | 8.9 / 11.71 | 299 | 25 | 0.05 |

So runs of one build differ by how many nodes happen to be slow while the city is filled. [The bug's entry](../bugs/spares-woken-by-a-stand-in.md) has the fix, and eight more runs.
[The record](the-record-of-5a9ce486.md) is of the code with it.
