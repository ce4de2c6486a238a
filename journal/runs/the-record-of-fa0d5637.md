# The record of `fa0d5637`

This is what the fixes since `559070fa` cost. **Trades are slower.** The median swap in a zone takes 32.5 ms, where it took 27.5. At p99, one between zones is 80 ms over its two round trips, where it was 46.
An earlier set of runs, on `eefc11e5`, shows both too. A write also took 1.5 and 2.6% more CPU in two scenarios of four, which the earlier set does not confirm.

All 48 runs passed their checks and exited with 0, with no violation in 154 million operations. **Every scenario misses a target:** [the benchmarks](../../docs/reference/benchmarks.md#figures) have the medians.
Each `zone-loss` of `fa0d5637` failed over 200,000 requests in other zones, and so did each of `559070fa` beside it.

## Method

There are two sets. In the earlier, `559070fa` took turns with `eefc11e5`, which has only some of the fixes. In the later it took turns with `fa0d5637`. Each set had three rounds of each commit, the old one first,
on a fresh virtual machine of 32 cores that did nothing else. The later one's were AMD EPYC. Every run had a fresh seed, and none of either set was repeated or left out.
Each commit ran its own lab and scenario files, in this order:

```bash
CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release --locked --bin edgeward    # not the guided build of a release
lab() { rm -rf out; timeout "$1" target/release/edgeward lab run "scenarios/$2.toml" --out out --duration "$3"; }
lab 110 peak 20s
lab 100 trades 10s
lab 110 rush-hour 20s
lab 220 zone-loss 60s
```

- All runs are shorter than the files say. The lost zone is silent for about 39 s, so a repair that has not ended by its return shows as infinite, although its target is 60 s.
- The workloads of `559070fa` and `fa0d5637` are the same.
- `node-loss` and `capacity` did not run. [The record of `5bf97465`](the-record-of-5bf97465.md) has them.
- Fixes after `fa0d5637` were not measured. One of them, `4ad56c77`, changes a trade's retry.

Cells give the runs in order, and [the lab's page](../../docs/internals/lab.md) says what each figure means. A difference counts only if the ranges of one set do not overlap.
With three runs a side, chance alone parts them for one figure in ten, so we trust a difference that both sets show.

### The hypervisor's share

`host_steal_percent` is what it took in a run's steady part. In the later set that was at most 2.6% for `559070fa`, and 1.12% for `fa0d5637`.
In the earlier it was 3 to 17% in the first round of `559070fa`, and at most 2.42% after that. So both hosts were busier than that of `5bf97465`, which took under 0.7%.

We have no share for each whole run, so none for the time in which a zone is lost. For each round of the later set, all four scenarios together, the host gave these:

| | `559070fa` | `fa0d5637` |
|---|---|---|
| wall time, s | 270; 255; 253 | 277; 264; 256 |
| CPU, s | 5,143; 4,911; 4,849 | 5,213; 5,025; 5,025 |
| the cores' wait for the host, s | 68; 18; 13 | 98; 13; 6 |

## `trades`

| | `559070fa` | `fa0d5637` | `559070fa`, earlier set | `eefc11e5` |
|---|---|---|---|---|
| seed | 262242887; 984814311; 198625327 | 1336107454; 4071488379; 3792038995 | 1631970881; 2908598883; 2814559388 | 130858496; 2322028311; 3050469551 |
| `host_steal_percent` | 0.97; 0.21; 1.25 | 1.12; 0.07; 0.06 | 5.96; 0.2; 0.53 | 0.54; 1.24; 1.84 |
| `violations` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 1,581,183; 1,580,601; 1,581,522 | 1,580,618; 1,582,243; 1,582,979 | 1,581,881; 1,582,464; 1,582,293 | 1,580,961; 1,581,966; 1,582,283 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `unanswered_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `elections` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 10.56; 10.24; 10.88 | 11.14; 9.98; 9.98 | 12.42; 10.11; 10.75 | 10.82; 10.94; 12.16 |
| `local_write_p99_ms` | 16.19; 17.28; 19.07 | 18.43; 14.34; 14.27 | 22.78; 15.36; 18.69 | 18.18; 24.7; 25.47 |
| `server_cpu_us_per_write` | 357.82; 358.71; 361.11 | 368.97; 361.94; 368.19 | 342.25; 365.04; 360.66 | 357.69; 360.56; 365.54 |
| `local_trade_p50_ms` | 27.52; 26.88; 28.67 | 35.84; 32.13; 32.51 | 33.28; 26.37; 28.29 | 34.82; 35.33; 38.91 |
| `local_trade_p99_ms` | 47.87; 51.46; 55.04 | 60.16; 52.48; 50.69 | 64.26; 46.85; 55.3 | 59.65; 80.9; 78.85 |
| `far_trade_p99_over_two_rtts_ms` | 45.57; 45.06; 52.99 | 76.29; 110.59; 80.38 | 62.21; 43.01; 49.66 | 107.52; 82.43; 78.85 |
| `half_swaps` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |

- **Missed:** a swap in a zone takes 3.3, 3.7 and 3.6 times a write's p99 (2.5), against 3.0, 3.0 and 2.9 on `559070fa`. One between zones is over two round trips by more than 30 ms. A write's p99 (15 ms) was missed once.
- **The median swap in a zone is 5 ms slower,** or 18%, and 7 ms in the earlier set. Its p99s overlap in both.
- **A swap between zones is 35 ms slower at p99,** and 33 in the earlier set. All six runs of the new code are at 76 ms or more, and all six of the old under 63.
- CPU is 2.6% higher, with under 1 µs between the ranges. In the earlier set they overlap. Plain writes are no slower.
- We have not traced which fix did it. It is in `eefc11e5` already.

## `peak`

| | `559070fa` | `fa0d5637` | `559070fa`, earlier set | `eefc11e5` |
|---|---|---|---|---|
| seed | 1580598684; 2458932771; 965746032 | 1943368450; 4020278047; 2676694658 | 2685109737; 72505318; 1509163665 | 341437943; 3829102724; 1583888675 |
| `host_steal_percent` | 1.86; 0.36; 0.13 | 0.21; 0.42; 0.19 | 16.72; 0.45; 2.42 | 2.39; 1.27; 1.67 |
| `violations` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 2,547,196; 2,544,563; 2,542,539 | 2,545,069; 2,544,645; 2,546,819 | 2,545,761; 2,547,761; 2,547,135 | 2,546,649; 2,546,880; 2,548,037 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `unanswered_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 0; 1; 0 | 0; 1; 0 | 0; 0; 1 | 0; 0; 2 |
| `elections` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 10.62; 10.37; 10.05 | 10.3; 10.05; 9.73 | 16.32; 10.56; 11.14 | 10.56; 10.75; 11.97 |
| `local_write_p99_ms` | 17.66; 17.15; 423.94 | 18.3; 15.3; 18.43 | 42.5; 17.54; 25.73 | 21.5; 19.2; 22.91 |
| `server_cpu_us_per_write` | 350.8; 359.31; 365.3 | 362.52; 361.51; 358.45 | 311.44; 363.51; 366.25 | 344.84; 356.96; 371.46 |
| `local_write_p999_ms` | 32.38; 24.19; 614.4 | 22.53; 19.97; 28.03 | 67.58; 25.6; 43.26 | 33.79; 26.37; 33.02 |
| `worst_site_p99_ms` | 21.12; 19.58; 528.38 | 18.69; 16.38; 19.58 | 49.41; 20.61; 28.29 | 25.22; 20.74; 25.6 |
| `local_read_p99_ms` | 13.63; 13.95; 323.58 | 11.71; 11.78; 10.82 | 28.54; 13.95; 18.05 | 16.32; 14.27; 18.82 |
| `regional_write_p99_over_rtt_ms` | 16.77; 16; 368.64 | 17.41; 14.27; 17.66 | 40.96; 16.13; 24.96 | 20.61; 17.92; 21.25 |
| `rss_mb_per_node` | 113.84; 108.71; 113.56 | 113.09; 108.78; 108.61 | 112.81; 108.03; 109.13 | 117.41; 111.13; 114.74 |

- **Missed:** a write's p50 (7.5 ms) and p99 (10), a read's p99 (8), a `regional` write's (12 over the round trip), and CPU (220 µs). No run met Lanternfall's first target for the p99, 15 ms.
- Nothing is worse than in `559070fa`. A read's p99 is lower, but not in the earlier set.
- The third run of `559070fa` had a p99 of 424 ms, while the hypervisor took 0.13%. We do not know why.
- `5bf97465` had a p99 of 12.6 to 14.7 ms, below every run here, old code or new. It did not run in turn with these, so we cannot tell the host from the commits up to `559070fa`.

## `rush-hour`

| | `559070fa` | `fa0d5637` | `559070fa`, earlier set | `eefc11e5` |
|---|---|---|---|---|
| seed | 1049945819; 704700848; 3176317194 | 2636203074; 3729339497; 2267054939 | 1605033319; 1161743323; 3840056186 | 1750345494; 607343851; 1105846687 |
| `host_steal_percent` | 0.8; 0.06; 0.14 | 0.17; 0.05; 0.21 | 2.99; 1.2; 0.94 | 0.16; 0.59; 0.49 |
| `violations` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 2,546,446; 2,547,197; 2,546,858 | 2,544,663; 2,547,592; 2,545,773 | 2,547,012; 2,548,871; 2,546,617 | 2,545,814; 2,546,068; 2,547,416 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `unanswered_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 11; 0; 12 | 2; 10; 9 | 0; 10; 0 | 0; 18; 8 |
| `elections` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 14.85; 10.75; 11.52 | 11.58; 11.65; 11.2 | 12.67; 13.31; 11.39 | 11.2; 12.1; 12.54 |
| `local_write_p99_ms` | 39.42; 21.5; 29.06 | 21.25; 29.7; 39.17 | 50.43; 42.5; 33.28 | 24.83; 24.7; 28.67 |
| `server_cpu_us_per_write` | 379.27; 372.95; 379.52 | 388.61; 374.61; 381.99 | 363.67; 382.83; 373.45 | 369.88; 384.06; 383.34 |
| `near_move_write_p99_ms` | 40.7; 21.63; 28.03 | 21.89; 29.06; 37.12 | 38.4; 40.7; 29.95 | 24.32; 25.22; 27.9 |
| `far_move_write_p99_over_rtt_ms` | 82.43; 48.64; 66.05 | 60.67; 35.33; 62.46 | 89.6; 86.53; 62.98 | 33.53; 65.54; 41.73 |
| `near_move_p99_ms` | 68.1; 34.05; 49.92 | 34.56; 51.46; 66.56 | 62.21; 73.22; 51.71 | 38.4; 40.45; 44.29 |
| `regional_near_move_p99_rtts` | 2.62; 1.79; 2.17 | 1.77; 2.17; 2.64 | 2.5; 2.78; 2.19 | 1.94; 1.88; 2.02 |
| `far_move_p99_rtts` | 6.5; 4.77; 5.06 | 5.6; 5.12; 5.89 | 5.79; 6.43; 5.38 | 5.41; 4.93; 4.93 |
| `follow_p99_s` | infinite; 6.98; infinite | 10.94; infinite; infinite | 5.77; infinite; 7.54 | 6.78; infinite; infinite |

- **Missed** in each run: a write's p99 (15 ms), a write after a far move (15 over the round trip), a far move (3.5 round trips), and following a player (10 s). Infinite means that over 1% were not followed within 15 s.
  A move in a zone (50 ms) and a `regional` one (2 round trips) were missed twice, and a write after a near move (30 ms) once. `5bf97465` met those three, and `559070fa` misses them too.
- The later set shows no difference. In the earlier, four figures are better on `eefc11e5`, but the hypervisor took less in each of its runs than in any of the old code's.

## `zone-loss`

| | `559070fa` | `fa0d5637` | `559070fa`, earlier set | `eefc11e5` |
|---|---|---|---|---|
| seed | 2712448499; 2071583227; 1282287837 | 805121382; 918656173; 3120293822 | 1198622397; 2254479571; 1085460586 | 770663818; 3047436654; 1401996934 |
| `host_steal_percent` | 2.6; 0.23; 0.07 | 0.61; 0.33; 0.07 | 4.29; 0.21; 1.05 | 0.5; 0.32; 0.36 |
| `violations` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 6,091,361; 6,211,294; 6,221,527 | 6,158,754; 6,226,738; 6,094,627 | 6,198,005; 6,207,417; 6,155,243 | 6,244,533; 6,157,207; 6,228,393 |
| `failed_requests` | 699,048; 276,850; 265,030 | 338,517; 212,155; 374,884 | 26,852; 354; 231,308 | 295,624; 347,969; 134,484 |
| `unanswered_requests` | 1,413; 1,470; 1,508 | 1,547; 1,319; 1,267 | 2,206; 1,440; 1,904 | 1,585; 1,396; 1,409 |
| `failed_moves` | 58; 44; 14 | 10; 10; 13 | 11; 3; 23 | 20; 23; 8 |
| `elections` | 5,121; 5,578; 5,126 | 5,427; 5,136; 5,002 | 5,160; 4,990; 5,040 | 5,706; 5,073; 5,146 |
| `local_write_p50_ms` | 10.94; 10.75; 10.37 | 12.03; 10.56; 10.5 | 14.66; 10.43; 13.12 | 11.14; 11.33; 13.89 |
| `local_write_p99_ms` | 28.93; 27.65; 15.94 | 23.81; 17.15; 17.28 | 26.62; 18.43; 33.28 | 20.22; 24.45; 39.94 |
| `server_cpu_us_per_write` | 356.36; 362.2; 364.87 | 378.79; 366.52; 367.57 | 334.63; 357.28; 355.45 | 372.97; 374.22; 354.76 |
| `recovery_p99_ms` | 1,851; 16,712; 14,811 | 1,221; 958.46; 1,057 | 1,499; 1,139; 16,318 | 999.42; 1,368; 6,881 |
| `recovery_max_ms` | 2,146; 17,957; 16,056 | 1,270; 1,106; 1,155 | 1,565; 1,196; 17,564 | 1,114; 1,401; 6,881 |
| `remote_recovery_p99_over_rtt_ms` | 1,851; 17,695; 16,646 | 1,245; 1,155; 1,114 | 1,565; 1,147; 15,008 | 1,106; 1,360; 6,783 |
| `bystander_p99_ms` | 1,368; infinite; infinite | 532.48; infinite; infinite | 3,080; 401.41; infinite | infinite; 876.54; infinite |
| `worst_bystander_p99_ms` | infinite; infinite; infinite | infinite; infinite; infinite | infinite; 3,523; infinite | infinite; infinite; infinite |
| `failed_requests_elsewhere` | 698,736; 276,514; 264,686 | 338,149; 211,857; 374,553 | 26,374; 27; 230,876 | 295,243; 347,641; 134,146 |
| `repair_s` | 38.01; 40.63; 36.18 | 34.08; 39.06; infinite | infinite; 36.18; infinite | infinite; 38.01; infinite |

- **Missed:** recovery at p99 (500 ms), at worst (1,000) and from other zones (500), both targets for bystanders, and no failed request elsewhere. One repair had not ended when the zone came back.
- **Old and new code fail hundreds of thousands of requests elsewhere,** and the ranges overlap in both sets. The new code's median is the higher in both, but the lower in
  [twelve more runs](../unanswered-requests.md#failures-in-other-zones-when-one-is-lost), which also show when and where they fail. `5bf97465` failed 30, 85,068 and 260, though not in turn with these.
- In the later set recovery is quicker, at 1.0 to 1.2 s against 1.9 to 16.7, and fewer moves fail. We claim no gain: in the earlier set `559070fa` once recovered in 1.1 s, and `eefc11e5` once took 6.9.
- CPU is 1.5% higher, with under 2 µs between the ranges. In the earlier set, and in those twelve runs, they overlap.
- Every run left 1,267 to 2,206 requests unanswered. The check excuses those during a fault. In the runs where we looked, [the listed ones](../unanswered-requests.md#failures-in-other-zones-when-one-is-lost) were of the silent zone's own clients.
