# Figures of earlier commits

The benchmarks had these before [the record of `be0321a0`](the-record-of-be0321a0.md).

## Method

[The lab](../../docs/internals/lab.md) runs *the city*: 54 nodes in six zones, with 22,500 partitions that take 50,000 writes and as many reads a
second, and move 1,700 times a minute. Nodes and load share one virtual machine with 32 AMD EPYC cores and one disk. Delays are injected.
Sockets, TLS and syncs are real, and the nodes have their default settings.

Load is open-loop, and a failed request counts as infinitely slow. A figure counts only if its run's history passes every check.
Each scenario runs three times with fresh seeds. Cells give the median, and the worst run in brackets.

```bash
cargo build --release
target/release/edgeward lab run scenarios/peak.toml --duration 20s --out out/peak   # likewise the others
```

## Figures

Times are p99s unless a row says otherwise. The two commits of each table ran in turn, and every run passed its checks. A difference counts only if the runs' ranges do not overlap.

### Peak, moves, a lost zone and trades

These runs are [of 60 s at `ead9f600`](peak-at-ead9f600.md), and **miss their targets**. No older build ran beside them, so they do not compare with the second table.

| a `local` write | runs | the hypervisor took | p50, ms | p99, ms | CPU, µs |
|---|--:|---|---|---|---|
| `peak` | 1 | 0.04% | 8.8 | 12.7 | 294 |
| `peak` | 4 | 6 to 12% | 10.3 to 12.2 | 22 to 57 | 275 to 300 |
| `peak`, guided build | 3 | 2 to 15% | 8.4 to 10.8 | 16 to 29 | 233 to 242 |
| `rush-hour`, with a slow spell of the disk | 1 | 0.07% | 9.9 | 32 | 306 |

The hypervisor took up to 1.1% of the cores' time in the steady parts of `fa0d5637`, and 2.6% in those of `559070fa`.
[The journal](the-record-of-fa0d5637.md) has each run and command, and an earlier set with `eefc11e5`.

| | `fa0d5637` | `559070fa` | target | |
|---|--:|--:|---|---|
| **`peak`**, 20 s: `local` write p50, ms | 10.1 (10.3) | 10.4 (10.6) | < 7.5 | **missed** |
| its p99, ms | 18.3 (18.4) | 17.7 (424) | < 10 | **missed** |
| its p99.9, ms | 22.5 (28.0) | 32.4 (614) | < 50 | met |
| its p99 at the worst site, ms | 18.7 (19.6) | 21.1 (528) | < 25 | met |
| `local` read, ms | 11.7 (11.8) | 14.0 (324) | < 8 | **missed** |
| `regional` write, ms over the round trip | 17.4 (17.7) | 16.8 (369) | < 12 | **missed** |
| CPU for a write and its read, µs | 362 (363) | 359 (365) | ≤ 220 | **missed** |
| elections | 0 (0) | 0 (0) | ≤ 20 | met |
| **`rush-hour`**, 20 s: `local` write, ms | 29.7 (39.2) | 29.1 (39.4) | < 15 | **missed** |
| just after a move in a zone, ms | 29.1 (37.1) | 28.0 (40.7) | < 30 | **missed** once |
| just after one between zones, ms over the round trip | 60.7 (62.5) | 66.1 (82.4) | < 15 | **missed** |
| a move in a zone, ms | 51.5 (66.6) | 49.9 (68.1) | < 50 | **missed** twice |
| a `regional` one, round trips | 2.2 (2.6) | 2.2 (2.6) | < 2 | **missed** twice |
| a move between zones, round trips | 5.6 (5.9) | 5.1 (6.5) | < 3.5 | **missed** |
| following a player unasked, s | over 15 (over 15) | over 15 (over 15) | < 10 | **missed** |
| elections | 0 (0) | 0 (0) | ≤ 20 | met |
| **`zone-loss`**, 60 s: recovery of over 20,000 partitions, ms | 1,057 (1,221) | 14,811 (16,712) | < 500 | **missed** |
| the slowest, ms | 1,155 (1,270) | 16,056 (17,957) | < 1,000 | **missed** |
| from other zones, ms over the round trip | 1,155 (1,245) | 16,646 (17,695) | < 500 | **missed** |
| `local` writes elsewhere, ms | infinite (infinite) | infinite (infinite) | < 15 | **missed** |
| in their worst 5 s, ms | infinite (infinite) | infinite (infinite) | ≤ 2 × before the loss | **missed** |
| failed requests elsewhere | 338,149 (374,553) | 276,514 (698,736) | 0 | **missed** |
| the whole repair, s | 39.1 (unfinished) | 38.0 (40.6) | < 60 | **missed** once |
| **`trades`**, 10 s: a swap in a zone, ms | 52.5 (60.2) | 51.5 (55.0) | ≤ 2.5 × a write | **missed** |
| its p50, ms | 32.5 (35.8) | 27.5 (28.7) | | |
| between zones, ms over two round trips | 80.4 (111) | 45.6 (53.0) | < 30 | **missed** |
| `local` write, ms | 14.3 (18.4) | 17.3 (19.1) | < 15 | **missed** once |
| failed requests | 0 (0) | 0 (0) | 0 | met |

The rows of `zone-loss` are from before [receivers granted all snapshots](../granted-snapshots.md#each-step-alone). These are from after, one run each. [The journal](../after-the-first-second.md) has the worse runs of variants.

| scenario, disks | code | failed requests elsewhere | `local` writes elsewhere: before the loss, and in their worst 5 s from 2 s after it, ms | recovery, ms |
|---|---|--:|--:|--:|
| `zone-loss`, shared, 100 s | `9ab94d48` | 0 | 24, 328 | 1,262 |
| `zone-cut`, shared, 50 s | `9ab94d48` | 0 | 26, 627 | 1,114 |
| `zone-loss`, in memory, 20 s | `2320fec8` | 0 | 14, 48 | 922 |
| `node-loss`, in memory, 12 s | `2320fec8` | 0 | 11, 10 | 253 |
| `site-loss`, in memory, 12 s | `2320fec8` | 0 | 10, 10 | 264 |

No zone's repair ended before the zone came back. On hosts that took a third to a half of their CPU, six runs of `zone-loss` or `zone-cut` failed 146,248 to 3,105,642 requests.

**Trades are slower:** by 5 ms at the median in a zone, and by 35 ms at p99 between zones. The earlier set shows that too.

It does not confirm the other differences: 1.5 and 2.6% more CPU in `zone-loss` and `trades`, quicker reads at peak, and a quicker recovery from a zone's loss, with fewer failed moves.
In that set, recovery took 1.1 to 16.3 s on `559070fa`, and 1.0 to 6.9 s on `eefc11e5`.

Over [more runs](../unanswered-requests.md#failures-in-other-zones-when-one-is-lost), the failed requests elsewhere range from a few dozen to hundreds of thousands, on old code and new.
A repair is unfinished if the zone came back first, after about 39 s.

### A lost node

These figures are of earlier code. The hypervisor took under 0.7% of the cores' time. [The journal](the-record-of-5bf97465.md) has each run and command.

| | `5bf97465` | `0579043e` | target | |
|---|--:|--:|---|---|
| **`node-loss`**, 20 s: recovery, ms | 424 (453) | 422 (428) | < 320 | **missed** |
| of `local` partitions, ms | 365 (410) | | < 200 | **missed** |
| failed requests elsewhere | 0 (0) | 0 (0) | 0 | met |

In the same rounds, `peak` on the baseline `a9830c8` had a write p99 of 48.9 ms (73.7), and took 437 µs (438).

At peak the limit is [54 logs on one disk](../one-disk-for-many-logs.md), and then [wake-ups](../the-city.md) on a nearly full machine.

These builds were plain, and releases are built by `scripts/build-guided`. In one pair of 8 s runs of `peak` at `da21151a`, that took a write's p99 from 12.5 to 10.8 ms, and its CPU from 343 to 305 µs.

## Three hosts

These are single runs of a guided build of `d80e4040`, with the disks in memory. The hypervisor took under 0.2%. [The journal](../a-stadium.md) has the causes.

| | | target | |
|---|--:|---|---|
| **`capacity`**, four cores a node: writes a second held for 30 s | 200,000, with a p99 of 13.1 ms | 300,000 under 15 ms | **missed** |
| p99 at 250,000 for 10 s; at 300,000 for 6 s, ms | 13.9; 245 | | |
| the most, and the CPU for each | at least 456,000; 20 µs | ≤ 22 µs | met |
| that over the most of one core a node | at least 2.4 | ≥ 2.7 | **not shown** |
| **`stadium`**, 24 s: write p99, ms; handoffs; failed requests | 94; 0; 0 | < 15 ms | **missed** |
| once its host is dead: recovery p99, ms; failed requests | 1,004; 74,205 | < 300; 0 | **missed** |
| **`dense`**, 110 s on eleven cores: restart, s; failed requests | 17.3; 15 | < 5; 0 | **missed** |

### Beside etcd and NATS

Each has three servers of four cores on one shared disk, syncs before it answers, and takes the same uneven puts of 200 bytes. No delay is added, and only Edgeward has TLS.
This is one run of that build, while `dense` ran on other cores. Steps were 2 s and holds 3 s, which flatters all three. [The lab](../../docs/internals/lab.md) says how to install the others.

```bash
edgeward lab run scenarios/capacity.toml --duration 3s --set steps.step_s=2 --set steps.factor=2 \
  --set load.writes_per_s=40000 --set network.delay_factor=0 --set network.zone_loss=0 --out out/capacity
```

| | writes a second with p99 under 15 ms | the most | CPU for each of those, µs |
|---|--:|--:|--:|
| Edgeward, 10,000 partitions | 268,000 | 421,000 | 20 |
| etcd 3.4.23, through all members | 14,000 | 47,000 | 200 |
| NATS JetStream 2.15.3, 48 streams | 7,000 | 64,000 | 132 |

So Edgeward holds 5.7 times etcd's most, against a target of 10. At their lightest steps all three had a median of 2 to 3 ms.
The others win elsewhere. etcd orders all its keys in one log, so a transaction or watch can span them all, and this release of it is old. NATS ships without a sync for each write, and was not timed that way.
Edgeward also writes more bytes, since it keeps [two copies of its log](../../docs/internals/storage.md).

### A feed, and a destroyed zone

At `dddfc496`. `peak` ran three times for 10 s, in turn with and without `--set load.feed=true`. `feed` ran once for 20 s, and `scripts/lose-zone out/lost` twice. [The runs](../feeds.md#in-the-full-city) were partly on a busy host.

| | | target | |
|---|---|---|---|
| changes that a feed missed, also with a node lost | 0 | 0 | met |
| its lag, p99 | 169 ms (171); 178 with a node lost | < 1,000 | met |
| more CPU for a write | 9% (24%) | ≤ 10% | **missed** in one run |
| writes lost with a zone that has a recorder, in 30 counters | the last 0.21 s; 0.23 | < 2 | met |
| from `lost restore` until those serve, among 2,780 lost partitions | 38 s; 39 | < 30 | **missed** |

## Other scenarios

Each figure is from one run, of earlier code.

| | | target | |
|---|---|---|---|
| [`upgrade`](../a-whole-upgrade.md), 300 s, `22d05d7f`: failed requests | 0 | 0 | met |
| `local` write, p99 | 41 ms; 18 with the disks in memory | < 30 | **missed** |
| the roll ends late by | 9.5 s; 3.9 | < 5 | **missed** |
| [`disrepair`](disrepair.md), 100 s, about `0942a981`: failed requests | 0 | 0 | met |
| `local` write in the worst phase, p99 | 274 ms; 68 with the disks in memory | < 15 | **missed** |
| [`crowd`](../crowds.md), 20 s, 18,000 players, three busy cores a node, before `38da2d74`: delivery, p99 | 252 ms | < 50 | **missed** |
| `local` write, p99 | 12.3 ms | < 15 | met |
| memory for each player | 26.7 KiB | < 24 | **missed** |
| back after the kill, p99 | 28 s | < 10 | **missed** |

[`fleet-on-one`](../../docs/running/scale.md) missed its targets when last run. Most of the rest last ran on [`5f6c1c7`](benchmarks-of-5f6c1c7.md).

## The fleet

960 nodes of `31d240cc` ran on 240 virtual machines with 8 AMD EPYC cores, a site and its load on each. The machines were 2 ms apart, and joined by tunnels that took over a core of each.
Delays between zones were injected. Each column is one run; [the journal](the-whole-fleet.md) has the commands.

| | [`fleet`](results/fleet-on-31d240cc.json), 360 s | [a partition for each player](../../docs/results/fleet-six-million.json), 30 s with no faults | target |
|---|--:|--:|---|
| partitions | 420,000 | 6,000,000 | |
| writes a second; moves a minute | 899,939; 29,865 | 899,844; 29,470 | |
| operations checked; violations | 663 million; 0 | 84 million; 0 | 0, met |
| founding and filling | 18 s | 245 s | < 120 for `fleet`, met |
| `local` write, p50 / p99 | 16 / 63 ms | 19 / 81 ms | < 7.5 / 15, **missed** |
| CPU for a write and its read | 541 µs | 764 µs | ≤ 250, **missed** |
| elections before any fault | 9,166 | 45,640 | ≤ 20, **missed** |
| recovery from a site's loss, p99 | 426 ms | | < 320, **missed** |
| from a zone's, of 28,617 partitions | 2,277 ms | | < 500, **missed** |
| its repair | 37 s | | < 60, met |
| failed requests, before any fault / elsewhere after one | 0 / 203,677 | 0 | 0, **missed** |
| from outside: the median / busiest machine's CPU | 74 / 87% | not taken | under half, **missed** |
| its memory | 5 / 7% | 5 / 9%, before the load | |
| what the hypervisor took, from inside | 6.7%; 48% at worst | 5.7% | |
