# Cold code, and a guided build

## The problem

In `peak` a leading node goes round its sockets and its core every 0.7 ms, and a write waits for four such rounds. Its thread's profile is flat: sending is 16%, the rest of the kernel 13%,
tokio 8%, and no function of ours has 2%. Most code runs once a round, so we looked for changes that help all of it.

All runs are on a virtual machine with 32 cores. Cells are the p50 / p99 of `local` writes in ms, and then the nodes' CPU for a write in µs. **Each is a single short run.**

## What we kept

`scripts/release` now builds with a profile of `smoke` (`scripts/build-guided`). That takes two builds. Both columns are `da21151a`.

| | `cargo build --release` | guided |
|---|---|---|
| `peak`, 8 s, on a quiet host | 9.3 / 12.5; 343 | 8.1 / 10.8; 305 |
| its time inside turns, µs a write | 82 | 63 |
| the same, while the hypervisor took 11 to 13% | 13.3 / 21.0; 318 | 12.4 / 21.0; 307 |
| `peak` with its disks in memory | | 7.2 / 9.5; 300 |
| `quiet-zone`, 3 s | 6.0 / 7.1; 778, and 5.5 / 6.5; 734 | 5.5 / 6.6; 720, and 5.3 / 6.1; 666 |

The naps turn most of the saving into shorter rounds. What still keeps the p99 over 10 ms is the one disk that the 54 logs share, at 51,000 requests and 340 MB a second.

The lab kills its nodes, so their counters must be mapped to files. Our first profiles were all "truncated", until profiles of values were turned off.

The load generator woke every 200 µs and its delays every 250, although they were meant to share their ticks. They do again. Its CPU fell from 100 to 86 µs a write, together with other changes.

## What we did not keep

`98cdc4d8` has each behind a switch. These are `quiet-zone` for 3 s. With no switch it gave 6.1 / 7.2; 795 and 5.6 / 6.6; 789, so only a large gain would have shown.

| | | |
|---|---|---|
| A leader's own record waits 1 ms for another sync | 6.1 / 7.3; 783 | Syncs fell from 1.85 to 1.47 a write. It would slow a group on a quick network that is a member short |
| A runtime with one thread | 6.0 / 7.1; 815 | |
| Naps that set no second timer, and read no sockets | 5.9 / 6.9; 817 | |
| Code in huge pages | 5.9 / 7.0; 805 | Linux 6.18 gave them only to a private copy, of 44 MB a node |
| The heap in huge pages | 5.9 / 6.9; 795 | |
| A client's delay counts from the packet's arrival, and not from its read | 5.9 / 7.0; 801 | It changes only the measurement |

**The wrong guess** was that the kernel's wake-ups are most of a node's CPU. In the city, switching and waking threads is under 4% of its thread.
The targets of 220 µs for `peak` and 500 for `quiet-zone` are far off, and cheaper code alone cannot meet them while naps hold each leader's thread at 60%.

## Later

The profile now has trades, and as many moves for each write as rush hour. We did not compare it with the old one. conda-forge's `llvm-tools` 22.1.2 has a matching `llvm-profdata`.
