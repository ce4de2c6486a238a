# What the fixes cost

The fixes under "Bugs" in [the index](README.md) were made for correctness, and nothing was tuned afterwards. We measured the code before them, `d9b77cb`, against **`891f52fb`**, which has nearly all of them.
A few fixes came later, and were not measured.

Each commit ran three times, in turn with the other, on one AMD EPYC machine of 32 virtual cores that did nothing else. Each ran under its own lab, with fresh seeds.

```sh
cargo build --release --locked --bin edgeward
edgeward lab run scenarios/peak.toml --duration 20s --out DIR
edgeward lab run scenarios/node-loss.toml --duration 20s --out DIR
edgeward lab run scenarios/zone-loss.toml --duration 45s --out DIR
```

**All 18 runs passed their checks, with no violation.** The hypervisor took 5.0% of the cores' time in the old code's first `zone-loss`, 2.4% and 1.2% in the new code's first `peak` and `node-loss`, and under 0.7% in every other run.
That is measured only before a fault. The table gives the median, and the worst run in brackets. Times are in ms, and a failed request counts as infinitely slow.

| | target | `d9b77cb` | `891f52fb` |
|---|---|---|---|
| `peak`: write p50 | < 7.5 | 8.77 (9.02) | **9.92 (11.52)** |
| write p99 | < 15 | 12.35 (12.80) | **14.91 (22.14)** |
| read p99 | < 8 | 9.92 (10.43) | **11.01 (16.77)** |
| `regional` write p99, over the round trip | < 12 | 11.65 (12.16) | **14.21 (20.99)** |
| CPU µs a write | ≤ 250 | 333 (341) | **348 (354)** |
| failed requests | | 0 (0) | 0 (0) |
| `node-loss`: recovery p99 | < 200 | 375 (377) | 381 (434) |
| slowest recovery | | 385 (442) | 455 (459) |
| CPU µs a write, before the loss | | 326 (330) | **352 (354)** |
| failed requests | 0 | 0 (0) | 0 (0) |
| `zone-loss`: recovery p99 | < 500 | 852 (860) | **922 (942)** |
| slowest recovery | < 1,000 | 1,204 (1,311) | 1,130 (1,294) |
| recovery p99 for other zones' clients, over the round trip | < 500 | 729 (1,614) | 1,098 (1,147) |
| bystanders' p99 | < 15 | 1,524 (2,638) | 942 (**infinite**) |
| CPU µs a write, before the loss | | 347 (353) | **369 (369)** |
| failed requests, of about 4.8 million operations | | 3,754 (3,934) | 474 (**25,484**) |
| those after the zone came back | | 3,396 (3,584) | 0 (**25,079**) |

| seeds, in order | `d9b77cb` | `891f52fb` |
|---|---|---|
| `peak` | 1939436438, 4175193128, 956078518 | 1874318747, 2607400650, 3923280866 |
| `node-loss` | 927015905, 72607925, 3443191945 | 3710971221, 347074162, 2447628477 |
| `zone-loss` | 2903563434, 2281196389, 1644336740 | 1320929637, 615826564, 1977918449 |

## What they cost

**Peak is slower.** A write takes 1.2 ms longer at p50 and 2.6 ms at p99, and a read 1.1 ms at p99. Every new run was slower than every old one. The worst is the run on a busy host, but the other two had a quiet one.
`regional` writes now miss their target in every run, where the old code missed it once. `local` writes barely meet theirs at p99, and missed it in that worst run. We have not traced which fixes cost this.

**A write costs 4 to 8% more CPU** at the median. In each scenario, every new run is above every old one.

**Recovery is slower.** After a zone's loss the p99 is 8% longer, again with no overlap. Clients in other zones waited half as long again at the median, though the old code had the worst run.
After a node's loss the medians are just above the old code's range, and the runs overlap.

**A zone's return can still fail thousands of requests.** The new code failed 0, 0 and 25,079 after the return, and the old code 3,584, 0 and 3,396. In those three bad runs the commonest error was `overloaded`.
So [the second attempt at a fix](returning-zone.md#the-second-attempt) has not ended this in the city, and three runs do not show that it made it rarer. We have not traced the run that failed.

In all six runs the zone was back, after 29 s, before the repair had finished. So the return fell among the repairs, and the target for repair was not shown.

These scenarios do not show the cost in availability: [a restart beside a silent node](old-disks.md) now waits for that node. Each bug's entry has its own cost.

## An earlier measurement

We had compared `c82b5e1`, which has fewer of the fixes, with `d9b77cb` in the same way. All 18 runs passed. A write cost 2 to 3% more CPU, and no time showed at peak (a write p99 of 11.65 ms against 11.78) or when a node was lost.
So the cost at peak seems to have come after `c82b5e1`. After the zone's return it failed 1,097, 0 and 23,468 requests (seeds 2745858319, 633004202 and 158023225), which led to the second attempt.
`d9b77cb` failed none then, and its bystanders' p99 was 311 ms. Those two figures vary widely on the same code.

## What was not run

No other scenario was measured for this comparison. These have never been run, on any commit: a real cluster of 960 nodes (only [simulated ones](../docs/scale.md)), the C# SDK in Unity, and the Compose, Kubernetes and systemd files.
