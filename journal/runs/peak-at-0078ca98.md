# `peak` at `0078ca98`

[A later record](the-record-of-5a9ce486.md) has replaced these runs in the benchmarks. They were on one virtual machine of 32 AMD EPYC cores that ran nothing else.
For each seed the release `bf22d2d2` ("old") ran first, and then `0078ca98` ("new"). Both were plain release builds, each under its own lab. No run warmed the machine up, and none was repeated or left out.
Between runs the data was deleted and the disk synced.

    edgeward lab run scenarios/peak.toml --duration 60s --seed SEED --out out

Each run checked 6.5 million operations. **None had a violation, a failed request or an election.**

| seed | | write p50 / p99 / p99.9, ms | worst site | read p99 | `regional`, over the round trip | CPU for a write, µs | balanced a minute | stolen, % |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 7301 | old | 8.96 / 18.05 / 139.26 | 18.94 | 8.90 | 17.54 | 283 | 0 | 0.12 |
| | new | 8.77 / 11.84 / 16.51 | 12.61 | 8.83 | 11.46 | 282 | 0 | 0.05 |
| 7302 | old | 9.09 / 17.92 / 166.91 | 18.82 | 8.90 | 17.54 | 298 | 1,276 | 0.06 |
| | new | 10.05 / 16.51 / 29.44 | 17.66 | 10.62 | 15.55 | 356 | 3,063 | 0.05 |
| 7303 | old | 9.15 / 16.00 / 23.55 | 17.41 | 9.47 | 15.36 | 296 | 0 | 0.20 |
| | new | 9.02 / 12.61 / 17.92 | 14.14 | 9.41 | 12.03 | 300 | 0 | 0.07 |
| 7304 | old | 8.96 / 17.02 / 27.90 | 17.66 | 8.90 | 16.51 | 281 | 0 | 0.09 |
| | new | 9.15 / 13.38 / 19.33 | 14.98 | 9.60 | 12.61 | 305 | 0 | 0.18 |
| 7305 | old | 8.96 / 16.00 / 53.76 | 16.77 | 9.02 | 15.42 | 284 | 0 | 0.14 |
| | new | 9.47 / 13.57 / 20.35 | 14.72 | 9.66 | 13.06 | 333 | 1,313 | 0.07 |

| in the seeds' order | old | new |
|---|---|---|
| the p99's `sync` stage, ms | 10.4, 9.6, 7.7, 9.4, 8.1 | 3.5, 7.1, 3.7, 4.4, 4.6 |
| the worst second's p99, ms | 182, 210, 25, 34, 76 | 17, 38, 18, 19, 23 |
| written to the disk, MB/s | 362, 392, 361, 363, 365 | 373, 419, 371, 367, 400 |
| on the disk at the end, GB | 16.8, 17.8, 16.7, 16.7, 17.0 | 16.9, 18.4, 17.0, 16.9, 18.2 |

## What they show

**The write p99 was lower in all five pairs, and met 15 ms in four. No change is shown to have caused that.** The difference is in the `sync` stage.
Each old run had [a slow spell of the disk](../distinct-blocks.md) that began in its first ten seconds and lasted ten or more. The new runs had shorter or milder ones, though they wrote no less.
Outside the spells a second's p99 was mostly 11 to 13 ms on the old build, and no lower on the new. The order within a pair never changed, so a rhythm of the host is not ruled out.

**The new build took more CPU in four pairs:** a median of 305 µs against 284, and its reads' p99 was 9.6 ms against 8.9. In the three pairs with no balancing it took 1 µs less, 4 more and 24 more.

**The balancer still moves leaders with no fault,** in two new runs and one old. Those took the most CPU and wrote the most of their builds' runs.
The one with 3,063 moves is the new run that missed 15 ms, and its p99 stayed at 13 ms or more through its second half. Whether the moves cause the slowness or follow it is not traced.

`rush-hour` was not run, for lack of time.

## The figures that these replace

These were of `09236fb0`, in two sittings, and the first two runs share a seed. The builds had switches for trials, which were off.

| | each run | target | |
|---|---|---|---|
| **`peak`**, 60 s: `local` write, ms | 17.3, 51.5, 16.5, 13.6, 16.6 | < 15; the aim is 10 | **missed** |
| its p50, ms | 10.0, 9.0, 9.3, 9.2, 9.3 | < 7.5 | **missed** |
| its p99.9, ms | 72, 116, 25, 20, 38 | < 50 | **missed** |
| its p99 at the worst site, ms | 18.4, 56.1, 17.8, 15.0, 17.7 | < 25 | **missed** |
| `local` read, ms | 11.1, 9.3, 9.7, 9.8, 9.2 | < 8 | **missed** |
| `regional` write, ms over the round trip | 16.9, 51.7, 15.9, 12.9, 16.1 | < 12 | **missed** |
| CPU for a write and its read, µs | 325, 291, 300, 306, 311 | ≤ 220 | **missed** |
| elections | none | ≤ 20 | met |
| the hypervisor took, % | 1.0, 0.3, 0.6, 0.5, 0.1 | | |
| **`rush-hour`**, 60 s: `local` write, ms | 43.5 | < 15 | **missed** |
