# `peak` with the beat

These are all our whole runs of `6d1c7b51`, which has [the beat](../the-beat.md) and [the new sync](../own-appends.md). It was built by `cargo build --release`, and ran on a virtual machine of 32 cores with one disk.

    target/release/edgeward lab run scenarios/peak.toml --duration 60s --out out --data data

| | first | second | third | `quiet-zone`, 6 s |
|---|--:|--:|--:|--:|
| `local` write p50, ms | 11.58 | 11.33 | 10.94 | 6.02 |
| its p99 | 428 | 28.5 | 414 | 7.36 |
| its p99.9 | 627 | 45.3 | 569 | 9.34 |
| its p99 at the worst site | 549 | 34.6 | 508 | 7.46 |
| `local` read p99 | 326 | 20.7 | 309 | 6.62 |
| `regional` write p99 over the round trip | 389 | 27.4 | 367 | |
| CPU for a write and its read, µs | 308 | 292 | 321 | 706 |
| seconds for which the cores waited for the host's | 101 | 206 | 66 | counted with the first |

No run had a violation, a failed request or an election. **Every target of latency and CPU is missed,** but for one p99.9.

The host was busy: in the runs of [the beat's options](../the-beat.md#the-options) the cores waited for 1 to 3 s. No older build ran beside these, so we cannot tell the host's part from a regression.
We later traced a run like the two over 400 ms to [the window](../a-slow-disk-is-no-queue.md). One run of `559070fa` in [an earlier record](the-record-of-fa0d5637.md) had nearly the same figures: 424 ms for writes, and 324 for reads.

We did not run the guided build, `rush-hour` or any loss on this commit.
