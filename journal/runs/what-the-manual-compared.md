# What the manual compared

These comparisons and seeds stood in the manual, which now gives only today's figures.

## Benchmarks

Five runs of `peak` for 60 s, on seeds 7301 to 7305, in turn. Each commit ran under its own lab. Cells give the median, and the worst in brackets. [Each run](peak-at-0078ca98.md) is recorded.

| | `0078ca98` | `bf22d2d2` | target | |
|---|--:|--:|---|---|
| **`local` write**, ms | **13.4** (16.5) | 17.0 (18.1) | < 15; the aim is 10 | **missed** once |
| its p50, ms | 9.15 (10.05) | 8.96 (9.15) | < 7.5 | **missed** |
| its p99.9, ms | 19 (29) | 54 (167) | < 50 | met |
| its p99 at the worst site, ms | 14.7 (17.7) | 17.7 (18.9) | < 25 | met |
| `local` read, ms | 9.6 (10.6) | 8.9 (9.5) | < 8 | **missed** |
| `regional` write, ms over the round trip | 12.6 (15.6) | 16.5 (17.5) | < 12 | **missed** |
| CPU for a write and its read, µs | 305 (356) | 284 (298) | ≤ 220 | **missed** |
| elections | 0 (0) | 0 (0) | ≤ 20 | met |
| balancing moves a minute | 0 (3,063) | 0 (1,276) | | |
| the hypervisor took, % | 0.07 (0.18) | 0.12 (0.20) | | |

The two commits' write p99s differ by the disk's slow spells. Both write about as much, so the gap may not hold on another disk.
`rush-hour` had a write p99 of 43.5 ms in one run of `09236fb0`.

Three runs each, [recorded here](the-record-of-be0321a0.md):

| | `be0321a0` | `871cc16f` | target | |
|---|--:|--:|---|---|
| **`peak`, guided**, 30 s: `local` write, ms | **10.7** (10.9) | 11.9 (12.2) | < 15; the aim is 10 | met; aim **missed** |
| its p50, ms | 7.97 (8.26) | 8.57 (8.90) | < 7.5 | **missed** |
| `local` read, ms | 8.10 (8.13) | 9.09 (9.60) | < 8 | **missed** twice |
| CPU for a write and its read, µs | 224 (231) | 321 (340) | ≤ 220 | **missed** |
| the hypervisor took, % | 0.05 (0.39) | 0.30 (0.33) | | |
| **`rush-hour`**, 30 s: a write just after a move in a zone, ms | 15.2 (17.9) | 18.1 (18.3) | < 30 | met |
| just after one between zones, ms over the round trip | 16.6 (19.5) | 57.9 (78.9) | < 15 | **missed** |
| a move in a zone, ms | 21.0 (26.5) | 26.0 (26.4) | < 50 | met |
| a `regional` one, round trips | 1.52 (1.62) | 1.63 (1.65) | < 2 | met |
| a move between zones, round trips | 3.33 (3.39) | 4.67 (4.67) | < 3.5 | met |
| following a player unasked, s | 6.5 (6.6) | 6.8 (10.4) | < 10 | met |
| failed moves | 0 (0) | 0 (9) | | |
| the hypervisor took, % | 0.04 (0.86) | 0.05 (0.15) | | |
| **`zone-loss`**, 60 s: failed requests elsewhere | **0** (0) | 343,921 (448,473) | 0 | met |
| recovery of 22,000 partitions, ms | 1,253 (1,417) | 1,163 (1,262) | < 500 | **missed** |
| the slowest, ms | 1,483 (1,491) | 1,311 (1,311) | < 1,000 | **missed** |
| from other zones, ms over the round trip | 1,147 (1,450) | 1,196 (1,278) | < 500 | **missed** |
| `local` writes before the loss, ms | 25.2 (34.6) | 21.5 (28.4) | | |
| elsewhere in its first 5 s, ms | 114 (537) | 2,572 (infinite) | < 15 | **missed** |
| in their worst 5 s, ms | 168 (680) | infinite (infinite) | ≤ 2 × before | **missed** |
| the whole repair, s | unfinished (unfinished) | 39.9 (unfinished) | < 60 | **not shown** |
| the hypervisor took, % | 9.8 (19) | 3.6 (7.1) | | |

The run beside etcd and NATS was of `d80e4040`. The fleet of 24 zones ran `0cb37072`, and that of three `9cfed9b8`.

## Seeds and runs of the known issues

| what | where it showed |
|---|---|
| A node that never caught up | Seed 588000016 on `ebb47b05`, one of 3,400. It was [a false fork](../bugs/a-fork-that-a-kill-made.md), and is mended |
| A restore's write with no answer for 90 s | Seed 600000216 on `ebb18537`. It passes on `bf22d2d2`. It draws a feed and a limit of four reads, so it may be [this mended bug](../bugs/a-feed-that-its-own-reads-kept-out.md), which nobody has shown |
| Two leaderless partitions in `old-candidacy` | Last on `635a1b62` |
| `scripts/check-promises` | It failed each time from `0579043e` to `fa0d5637`, [the last time](the-check-of-fa0d5637.md) in seven runs of 20. [On `23319d84`](the-check-of-23319d84.md) five of its runs were made |
| The story of a long dip | One seed of 24 |
