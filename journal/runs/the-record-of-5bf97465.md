# The record of `5bf97465`

All 36 runs passed their checks, with no violation in 128 million operations, and none timed out. The hypervisor took under 0.7% of the cores' time in each.
**Every scenario misses a target:** [the benchmarks](../../docs/reference/benchmarks.md#figures) have the medians.

Beside `0579043e`, a zone's repair and its bystanders' wait are shorter, and three nodes take more writes at most. Moves between zones are slower, and one `zone-loss` failed 85,068 requests in other zones.

## Method

`0579043e` and `5bf97465` took turns, three rounds each, on one virtual machine of 32 AMD EPYC cores and one disk that did nothing else. Every run had a fresh seed, and none was repeated or left out.
Each commit ran its own lab and scenario files, in this order:

```bash
CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release --locked --bin edgeward    # not the guided build of a release
lab() { timeout "$1" target/release/edgeward lab run "scenarios/$2.toml" --out out --duration "${@:3}"; }
lab 110 peak 20s
lab 100 trades 10s      # in the rounds of 0579043e, the baseline's peak ran here instead
lab 110 rush-hour 20s
lab 130 node-loss 20s
lab 220 zone-loss 60s
lab 130 capacity 3s --set load.writes_per_s=45000 --set steps.etcd=false    # with etcd, 320 and true
```

- All runs are shorter than the files say. The lost zone is silent for 39 s, so a repair that takes longer shows as infinite, although its target is 60 s.
- The workloads of `0579043e` and `5bf97465` are the same. Only the newer lab checks for replicas left without a leader.
- The lab of the baseline, `a9830c8`, asks a little less: it traces no request, and lacks the read that one write in twenty now includes. `taskset` kept it off the disk's core, as later labs do themselves.
- **`capacity` starts its nodes with `--io-threads 1`,** in both commits. That is not the default, which [sustains less](../every-core.md#a-second-thread-under-load). The other scenarios give no flag.
- `host_steal_percent` is what the hypervisor took in the steady part. The share for the whole run, set-up and checks included, is from `/proc/stat`.

Cells give the runs in order, and [the lab's page](../../docs/internals/lab.md) says what each figure means. A difference counts only if the ranges do not overlap.

## `peak`

| | `a9830c8` | `0579043e` | `5bf97465` |
|---|---|---|---|
| exit status | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| seed | 3273326246; 2186667659; 2935979027 | 847716152; 2088821278; 1914986020 | 2698233387; 284025617; 4119066175 |
| steal in the whole run, % | 0.65; 0.16; 0.23 | 0.39; 0.31; 0.09 | 0.13; 0.05; 0.14 |
| `host_steal_percent` | not measured | 0.49; 0.41; 0.13 | 0.12; 0.06; 0.19 |
| `violations` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 2,544,384; 2,566,558; 2,553,081 | 2,545,539; 2,548,721; 2,546,282 | 2,544,722; 2,546,752; 2,543,703 |
| `unavailable_after_heal` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `writes_per_s` | 49,922; 49,990; 50,047 | 49,999; 50,010; 50,086 | 49,906; 50,014; 49,915 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 0; 0; 0 | 0; 0; 1 | 0; 0; 0 |
| `elections` | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 13.63; 13.25; 13.5 | 10.62; 10.3; 9.92 | 9.86; 9.41; 9.79 |
| `local_write_p99_ms` | 48.9; 34.82; 73.73 | 16.26; 15.49; 13.89 | 14.66; 12.61; 13.5 |
| `server_cpu_us_per_write` | 433.72; 437.35; 438 | 372.08; 357.57; 357.72 | 360.57; 349.87; 358.36 |
| `sync_p99_ms` | not measured | 2.9; 2.9; 2.9 | 2.9; 2.9; 2.9 |
| `local_write_p999_ms` | 121.86; 53.76; 150.53 | 20.1; 23.17; 21.63 | 19.58; 16.06; 17.28 |
| `worst_site_p99_ms` | 52.74; 39.42; 77.31 | 17.15; 17.66; 15.17 | 15.36; 13.38; 14.27 |
| `local_read_p99_ms` | 25.6; 31.36; 25.86 | 13.25; 12.16; 10.88 | 11.39; 9.98; 10.88 |
| `regional_write_p99_over_rtt_ms` | 49.92; 33.79; 73.73 | 15.42; 14.53; 13.44 | 13.89; 12.1; 12.93 |
| `rss_mb_per_node` | 219.51; 296.94; 232.22 | 108.3; 103.37; 103.5 | 112.99; 112.58; 106.47 |
| `lab_lateness_p99_ms` | 5.15; 6.94; 5.09 | 1.46; 1.16; 1.03 | 1.1; 0.88; 1.06 |

- **Missed:** a write's p50 (7.5 ms) and p99 (10), a read's p99 (8), a `regional` write's (12 over the round trip), and CPU (220 µs). Lanternfall's first target for the p99, 15 ms, was met in each run.
- Against the baseline, every latency is lower, CPU by 18% and memory by half.
- Against `0579043e`, only the p50 and the p99.9 are apart, by 0.06 and 0.5 ms between the ranges. Its host was a little busier, which could explain that much. The p99 and CPU show no gain.

## `rush-hour`

| | `0579043e` | `5bf97465` |
|---|---|---|
| exit status | 0; 0; 0 | 0; 0; 0 |
| seed | 1165529896; 2308080096; 3927321948 | 998894311; 3632836588; 3525422700 |
| steal in the whole run, % | 0.12; 0.09; 0.06 | 0.18; 0.03; 0.09 |
| `host_steal_percent` | 0.21; 0.14; 0.08 | 0.32; 0.04; 0.15 |
| `violations` | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 2,545,612; 2,546,042; 2,546,943 | 2,543,274; 2,546,904; 2,547,547 |
| `unavailable_after_heal` | 0; 0; 0 | 0; 0; 0 |
| `writes_per_s` | 50,019; 49,977; 49,937 | 49,913; 50,036; 49,975 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 2; 5; 0 | 0; 0; 10 |
| `elections` | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 11.07; 10.3; 10.69 | 10.69; 10.05; 11.14 |
| `local_write_p99_ms` | 20.48; 17.28; 17.41 | 17.66; 16.32; 19.33 |
| `server_cpu_us_per_write` | 374.91; 364.08; 371.23 | 378.35; 366.91; 384.54 |
| `sync_p99_ms` | 4.35; 4.35; 4.35 | 2.9; 2.9; 4.35 |
| `moves_per_min` | 30,063; 30,051; 29,874 | 29,886; 30,072; 29,865 |
| `near_move_write_p99_ms` | 21.25; 18.18; 18.43 | 18.56; 17.15; 20.48 |
| `far_move_write_p99_over_rtt_ms` | 24.7; 24.45; 21.25 | 26.24; 70.66; 67.58 |
| `near_move_p99_ms` | 32.77; 26.37; 28.03 | 26.88; 24.83; 30.98 |
| `far_move_p99_rtts` | 3.58; 3.82; 3.15 | 4.67; 4.64; 4.86 |
| `regional_near_move_p99_rtts` | 1.81; 1.63; 1.69 | 1.66; 1.6; 1.78 |
| `follow_p99_s` | 13.17; 10.42; 6.23 | 8.03; 6.72; infinite |

- **Missed:** a write's p99 (15 ms), a write after a far move (15 over the round trip), and a far move (3.5 round trips). Following a player (10 s) was missed once: over 1% were not followed within 15 s.
- **Far moves, and the writes just after them, are slower than in `0579043e`** in every run. We have not traced that. Far moves took 5.5 round trips at `2654c434`, but the hypervisor took 2 to 6% then.

## `node-loss`

| | `0579043e` | `5bf97465` |
|---|---|---|
| exit status | 0; 0; 0 | 0; 0; 0 |
| seed | 1214574669; 847410816; 1780160604 | 84621602; 1628669799; 2522772010 |
| steal in the whole run, % | 0.05; 0.07; 0.07 | 0.13; 0.07; 0.04 |
| `host_steal_percent` | 0.05; 0.1; 0.09 | 0.25; 0.11; 0.03 |
| `violations` | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 2,569,804; 2,570,240; 2,572,993 | 2,570,445; 2,571,448; 2,570,674 |
| `unavailable_after_heal` | 0; 0; 0 | 0; 0; 0 |
| `writes_per_s` | 50,037; 50,014; 50,081 | 49,935; 50,047; 50,203 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 1; 0; 0 | 0; 0; 0 |
| `elections` | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 9.92; 9.66; 9.92 | 9.73; 9.22; 9.66 |
| `local_write_p99_ms` | 14.78; 14.34; 13.76 | 13.31; 12.67; 14.85 |
| `server_cpu_us_per_write` | 351.49; 343.41; 347.99 | 350.55; 343.38; 360.04 |
| `sync_p99_ms` | 2.9; 4.35; 2.9 | 2.9; 2.9; 2.9 |
| `leaderless_after_heal` | not measured | 0; 0; 0 |
| `struck_leaders_min` | 1,638; 1,632; 1,689 | 1,684; 1,668; 1,676 |
| `affected_partitions` | 1,633; 1,624; 1,685 | 1,675; 1,666; 1,678 |
| `recovery_p50_ms` | 344.06; 284.67; 280.58 | 307.2; 305.15; 294.91 |
| `recovery_p99_ms` | 428.03; 421.89; 354.3 | 452.61; 397.31; 423.94 |
| `recovery_max_ms` | 485.38; 450.56; 528.38 | 479.23; 403.46; 450.56 |
| `failed_requests_elsewhere` | 0; 0; 0 | 0; 0; 0 |
| `local_recovery_p99_ms` | not measured | 409.6; 364.54; 358.4 |

**Missed:** recovery (320 ms), and that of `local` partitions (200). The commits show no difference.

## `zone-loss`

| | `0579043e` | `5bf97465` |
|---|---|---|
| exit status | 0; 0; 0 | 0; 0; 0 |
| seed | 3820708168; 3248049655; 1408412388 | 177865907; 699632155; 2523848924 |
| steal in the whole run, % | 0.41; 0.09; 0.07 | 0.08; 0.05; 0.04 |
| `host_steal_percent` | 0.11; 0.14; 0.23 | 0.14; 0.04; 0.04 |
| `violations` | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 6,216,977; 6,211,829; 6,224,315 | 6,195,086; 6,226,112; 6,227,644 |
| `unavailable_after_heal` | 0; 0; 0 | 0; 0; 0 |
| `writes_per_s` | 50,013; 50,055; 50,093 | 49,999; 49,841; 49,983 |
| `failed_requests` | 334; 337; 336 | 370; 85,383; 576 |
| `failed_moves` | 4; 6; 10 | 2; 15; 10 |
| `elections` | 5,258; 5,056; 5,536 | 5,200; 5,078; 5,049 |
| `local_write_p50_ms` | 10.88; 10.88; 11.33 | 10.37; 10.05; 10.3 |
| `local_write_p99_ms` | 18.43; 19.71; 20.74 | 17.66; 15.42; 18.82 |
| `server_cpu_us_per_write` | 366.7; 374.29; 368.54 | 364.78; 358.56; 368.68 |
| `sync_p99_ms` | 4.35; 4.35; 6.5 | 2.9; 2.9; 4.35 |
| `leaderless_after_heal` | not measured | 0; 0; 0 |
| `struck_leaders_min` | 6,224; 6,094; 6,558 | 6,193; 6,136; 6,187 |
| `affected_partitions` | 21,964; 21,867; 21,929 | 21,880; 21,974; 21,959 |
| `recovery_p50_ms` | 700.42; 659.46; 688.13 | 798.72; 643.07; 749.57 |
| `recovery_p99_ms` | 909.31; 942.08; 974.85 | 1,262; 962.56; 974.85 |
| `recovery_max_ms` | 1,311; 1,343; 1,212 | 1,376; 1,335; 1,343 |
| `failed_requests_elsewhere` | 28; 29; 30 | 30; 85,068; 260 |
| `remote_recovery_p99_over_rtt_ms` | 1,196; 1,171; 978.94 | 1,262; 913.41; 1,114 |
| `bystander_p99_ms` | 798.72; 460.8; 589.82 | 362.5; 344.06; 354.3 |
| `worst_bystander_p99_ms` | not measured | 1,262; infinite; 925.7 |
| `repair_s` | infinite; infinite; infinite | 35.65; 34.34; 34.87 |
| `dark_recovery_p99_ms` | 954.37; 1,122; 1,012 | 1,114; 1,163; 1,081 |

- **Missed:** recovery at p99 (500 ms), at worst (1,000) and from other zones (500), both targets for bystanders, and no failed request elsewhere.
- **The second run failed 85,068 requests elsewhere,** on a quiet host. Its commonest error was `Overloaded`, 46,540 times. In the other five runs it was `Unreachable`. We did not keep when they failed, so we do not know
  whether this is [the known refusal during elections and repairs](../bugs/returning-zone.md#what-is-left). Every run failed more requests than any of `0579043e`.
- Bystanders wait less in the 5 s after the loss and the return. The repair ends before the zone is back, which that of `0579043e` never did. Recovery shows no gain.

## `capacity`

| | `0579043e` | `5bf97465` |
|---|---|---|
| exit status | 0; 0; 0 | 0; 0; 0 |
| seed | 3886460112; 3337182601; 4079332822 | 3725068261; 998752890; 3760865731 |
| steal in the whole run, % | 0.05; 0.03; 0.03 | 0.02; 0.02; 0.03 |
| `host_steal_percent` | 0.04; 0.09; 0.04 | 0.01; 0.01; 0.17 |
| `violations` | 0; 0; 0 | 0; 0; 0 |
| `checked_ops` | 4,459,694; 4,746,975; 4,370,462 | 6,634,022; 6,381,761; 6,155,861 |
| `unavailable_after_heal` | 0; 0; 0 | 0; 0; 0 |
| `writes_per_s` | 91,539; 111,693; 91,300 | 124,059; 111,846; 91,635 |
| `failed_requests` | 0; 0; 0 | 0; 0; 0 |
| `failed_moves` | 0; 0; 0 | 0; 0; 0 |
| `elections` | 0; 0; 0 | 0; 0; 0 |
| `local_write_p50_ms` | 8.57; 9.98; 9.15 | 9.28; 9.22; 8.77 |
| `local_write_p99_ms` | 12.54; 14.98; 12.42 | 12.93; 12.67; 11.26 |
| `server_cpu_us_per_write` | 51.6; 45.21; 52.46 | 39.12; 41.93; 48.74 |
| `sync_p99_ms` | 1.93; 1.93; 1.93 | 1.93; 1.29; 1.29 |
| `sustained_writes_per_s` | 91,539; 111,693; 91,300 | 124,059; 111,846; 91,635 |
| `max_writes_per_s` | 173,311; 176,225; 189,816 | 228,463; 216,586; 212,207 |
| `overloaded_share_of_max` | 1; 0.96; 1 | 0.89; 1; 0.93 |
| `etcd_max_writes_per_s` | not measured | 41,169; none; 44,100 |
| `etcd_sustained_writes_per_s` | not measured | 12,518; none; 16,628 |
| `etcd_cpu_us_per_write` | not measured | 224.36; none; 218.14 |

The rows from `writes_per_s` to `sync_p99_ms` are of the highest step that held the p99. etcd is Debian's 3.4.23. The second round had no time for it.

- **Missed:** ten times etcd's most, at 3.0 and 2.1 times, and CPU (25 µs).
- The most is 23% above that of `0579043e`. Both reach it in overload, with a p99 of half a second or with failed requests. The sustained rates overlap.
- At 152,000 a second the p99 was 27, 28 and 27 ms, against 58, 51 and 98.

## `trades`

| | `5bf97465` |
|---|---|
| exit status | 0; 0; 0 |
| seed | 1741333408; 1557485016; 704581141 |
| steal in the whole run, % | 0.08; 0.05; 0.16 |
| `host_steal_percent` | 0.15; 0.08; 0.21 |
| `violations` | 0; 0; 0 |
| `checked_ops` | 1,580,373; 1,581,747; 1,581,542 |
| `unavailable_after_heal` | 0; 0; 0 |
| `writes_per_s` | 49,971; 49,990; 50,030 |
| `failed_requests` | 0; 0; 0 |
| `failed_moves` | 0; 0; 0 |
| `elections` | 0; 0; 0 |
| `local_write_p50_ms` | 9.79; 10.11; 10.37 |
| `local_write_p99_ms` | 13.7; 15.1; 16.19 |
| `server_cpu_us_per_write` | 362.35; 368.62; 369 |
| `sync_p99_ms` | 2.9; 2.9; 2.9 |
| `local_trade_p50_ms` | 25.73; 26.37; 27.39 |
| `local_trade_p99_ms` | 41.73; 49.92; 45.82 |
| `far_trade_p99_over_two_rtts_ms` | 47.1; 41.73; 46.59 |
| `half_swaps` | 0; 0; 0 |

**Missed:** a swap in a zone takes 3.0, 3.3 and 2.8 times a write's p99 (2.5), and one between zones is over two round trips by more than 30 ms. A write's p99 (15 ms) was missed twice.
`c19dd51c` met the first two, with 33 ms or 2.0 writes, though not in turn with these runs. Since then [a trade](../trades.md) waits for a third commit, so that every part has its version before the answer.
