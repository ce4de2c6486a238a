# `peak` and `rush-hour` at `ead9f600`

These are all our whole runs of that commit, in the order in which they ran, on a virtual machine of 32 cores with one disk. The plain build is `cargo build --release`, and the other is `scripts/build-guided`.

    edgeward lab run scenarios/peak.toml --seed 1 --out out

| 60 s | seed | stolen, % | write p50 / p99 / p99.9, ms | the sync's part of that p99 | read p99 | CPU a write, µs | leaders balanced a minute |
|---|--:|--:|---|--:|--:|--:|--:|
| plain | 1 | 6.1 | 10.6 / 23.7 / 38 | 11.0 | 15.1 | 300 | 1,268 |
| guided | 1 | 14.6 | 10.8 / 22.8 / 31 | 9.1 | 16.1 | 239 | 492 |
| plain | 2 | 8.6 | 10.3 / 57.3 / 101 | 18.1 | 43.8 | 277 | 231 |
| guided | 2 | 5.3 | 8.83 / 16.1 / 22 | 6.8 | 10.6 | 233 | 617 |
| plain | 3 | 12.5 | 12.2 / 22.1 / 29 | 9.0 | 15.6 | 275 | 5 |
| guided | 3 | 2.1 | 8.38 / 29.2 / 44 | 11.9 | 19.5 | 242 | 1,474 |
| plain | 4 | 6.2 | 10.4 / 22.4 / 34 | 13.0 | 12.8 | 276 | 2 |
| plain | 5 | 0.04 | **8.83 / 12.7 / 18** | 4.5 | 9.0 | 294 | 1,227 |
| `rush-hour`, plain | 1 | 0.07 | 9.92 / 32.1 / 82 | 25.3 | 9.9 | 306 | 2 |

No run had a violation, a failed request or an election. **One run of `peak` in eight had a p99 under 15 ms, and it is the only one on a quiet host.** No older build ran beside them.
The disk was slow for about half of `rush-hour`, whose other seconds mostly had a p99 of 12 to 14 ms. Its near moves took 55.8 ms at p99, far ones 4.13 round trips, and follows 6.3 s. Three moves failed, which we did not trace.

`quiet-zone` for 8 s gave 5.92 / 7.17 ms and 627 µs. [The last such run](peak-with-the-beat.md) gave 6.02 / 7.36 and 706.

One run of `zone-loss` failed no request in other zones, and repaired in 36 s. It missed its other targets of time: recovery took 1,065 ms at p99 and 1,335 at most, and bystanders 201 ms at first and 635 later.
It also held 387 elections before the fault, while 2% was stolen. We did not trace those.

## Earlier that day

These alternated on a host that stole under 0.2%. Cells are p50 / p99 in ms, and CPU in µs.

| seed | `9ab94d48` | `f20d0e95` |
|---|---|---|
| 1 | 10.6 / 20.0; 348 | 10.4 / 16.3; 379 |
| 2 | 9.15 / 17.3; 296 | 9.66 / 13.7; 361 |
| 3 | 9.60 / 16.9; 319 | |
| `rush-hour`, 1 | 10.4 / 23.7; 353 | |

Each run of the later build met two slow spells of the disk, and neither of the earlier met one. That led us to [drop the stock](../slow-spells.md#the-stock-was-dropped).

Five runs of a probe's build then fell on a host whose disk stood still for up to 4 s at a time, and which stole up to 24%. Their p99s began at 0.8 s, and three failed 36,000 to 119,000 requests. Three held over 1,300 elections.
That build wrote a line to a file from the node's thread, so the elections may be its own. We did not trace them.
