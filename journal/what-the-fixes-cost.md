# What the fixes cost

The fixes under "Bugs" in [the index](README.md) were made for correctness, and nothing was tuned afterwards. We measured the code before them, `d9b77cb`, against **`c82b5e1`**, which has most of them.
The fixes that came later were not measured. They include changes to elections, to moves, and to how a disk stores its rows.

Each commit ran three times, in turn with the other, on one AMD EPYC machine of 32 virtual cores that did nothing else. Each ran under its own lab, with fresh seeds.

```sh
cargo build --release --locked --bin edgeward
edgeward lab run scenarios/peak.toml --duration 20s --out DIR
edgeward lab run scenarios/node-loss.toml --duration 20s --out DIR
edgeward lab run scenarios/zone-loss.toml --duration 45s --out DIR
```

**All 18 runs passed their checks, with no violation.** The hypervisor took 2.8% of the cores' time in the old code's first `node-loss`, and under 0.2% in every other run.
The table gives the median, and the worst run in brackets. Times are in ms, and a failed request counts as infinitely slow.

| | target | `d9b77cb` | `c82b5e1` |
|---|---|---|---|
| `peak`: write p50 | < 7.5 | 8.64 (8.77) | 8.57 (8.57) |
| write p99 | < 15 | 11.78 (11.97) | 11.65 (11.71) |
| read p99 | < 8 | 9.86 (9.92) | 9.60 (9.73) |
| `regional` write p99, over the round trip | < 12 | 11.26 (11.39) | 11.07 (11.14) |
| CPU µs a write | ≤ 250 | 328 (335) | 334 (335) |
| failed requests | | 0 (0) | 0 (0) |
| `node-loss`: recovery p99 | < 200 | 375 (399) | 379 (385) |
| slowest recovery | | 496 (553) | 395 (422) |
| failed requests | 0 | 0 (0) | 0 (0) |
| `zone-loss`: recovery p99 | < 500 | 844 (909) | 852 (860) |
| slowest recovery | < 1,000 | 913 (1,319) | 1,303 (1,303) |
| recovery p99 for other zones' clients, over the round trip | < 500 | 705 (946) | **1,024 (1,139)** |
| bystanders' p99 | < 15 | 311 (436) | **516 (infinite)** |
| CPU µs a write, before the loss | | 342 (348) | 352 (359) |
| failed requests, of about 4.8 million operations | | 328 (426) | **1,463 (23,831)** |
| those after the zone came back | | 0 (0) | **1,097 (23,468)** |

## What they cost

**At peak, and when a node is lost, no cost shows in latency or recovery.** The new medians lie within the old code's range, or below it. CPU for a write is 2 to 3% higher at the median in each scenario. In `peak` that is within the old code's range, and in the other two it is just above.

**Losing a zone looks worse.** After the zone's return the new code failed 1,097, 0 and 23,468 requests (seeds 2745858319, 633004202 and 158023225), and the old code none (1786506992, 241706694 and 1875760621).
Bystanders, and clients in other zones, waited longer too. We did not keep the errors, and have not traced the cause. Code older than `d9b77cb` [failed thousands](the-city-after-the-rewrite.md) at the same point,
so three runs do not prove that the fixes are to blame. But they give no sign that [the fix for a returning zone](returning-zone.md) helps in the city. It was [traced and fixed later](returning-zone.md#the-second-attempt).

In all six runs the zone was back, after 29 s, before the repair had finished. So the return fell among the repairs, and the target for repair was not shown.

These scenarios do not show the cost in availability: [a restart beside a silent node](old-disks.md) now waits for that node. Each bug's entry has its own cost.

## What was not run

No other scenario was measured for this comparison. These have never been run, on any commit: a real cluster of 960 nodes (only [simulated ones](../docs/scale.md)), the C# SDK in Unity, and the Compose, Kubernetes and systemd files.
