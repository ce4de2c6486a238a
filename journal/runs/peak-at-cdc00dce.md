# `peak` and `rush-hour` at `cdc00dce`, and what bounds their tail

These are all our whole runs of that day, on virtual machines of 32 cores with one disk. All but the last two are plain builds of `cdc00dce` with probes (`283509f2`). Those two are guided, and have [the mended follows](../moves-that-pay.md#the-failed-moves-of-rush-hour) (`8b2a3b57`).

| seed 1, 60 s | stolen, % | write p50 / p99, ms | the sync's part of that p99 | CPU, µs | near move p99, ms | far move p99, round trips | failed moves |
|---|--:|---|--:|--:|--:|--:|--:|
| `rush-hour` | 1.7 | 10.4 / 270 | 205 | 325 | 317 | 10.1 | 5 |
| `peak` | 3.1 | 9.73 / 18.2 | 9.6 | 285 | 27.1 | 3.23 | 0 |
| `rush-hour`, seed 2, 30 s, **disks in memory** | 0.6 | 8.26 / 12.2 | 0.9 | 353 | 17.4 | 3.15 | 1 |
| `peak`, with a window of 1 GiB | 24 | 28.7 / 1,999 | 11 | 322 | 358 | 14.1 | 6 |
| `peak` | 20 | 17.3 / 88.1 | 18 | 287 | 112 | 5.34 | 0 |
| `rush-hour`, with a window of 1 GiB | 0.6 | 10.2 / 39.7 | 32 | 323 | 73.2 | 4.61 | 4 |
| `peak`, guided | 0.07 | **8.19 / 14.3** | | 233 | | | |
| `rush-hour`, guided | 0.2 | 8.77 / 33.8 | | 269 | 61.2 | 3.70 | 2 |

Follows took 5.8 to 6.7 s at p99, except in the run with 24% stolen. That had six seconds at a half, and failed 7,726 requests. No other run failed any.

**One run failed its checks, and we do not know which.** It was `peak` with seed 2 and the switches below, which spoil the log on purpose. The host took 15%, and there were 1,234 elections, no restart and no failed request. Our script did not print the violations.
Four runs of a smaller city, whose nodes we paused at random, passed.

## Rush hour's tail is the disk's bandwidth

With its disks in memory `rush-hour` meets the targets for writes and for both kinds of move. On the disk, most seconds have a p99 of 13 to 18 ms, and the rest is spells of 4 to 8 s, in which an append takes 4 to 12 ms and once 800.
In those the device still took 270 to 440 MB a second, and the host took little CPU. The city asks for about 400:

| MB a second | |
|--:|---|
| 72 | the records, of 420 bytes on average |
| 77 | their second copy, and the sectors' checksums |
| 41 | padding to whole blocks, in both copies |
| 100 to 150 | blanking, while the log grows |
| 20 to 60 | the engine, with bursts of 150 when a large partition moves |

Every replica is on that one disk, so no quorum can leave it out, and only the last row can wait.

## Bounds and options

These turned every second in two runs of `peak`. The host took 15% and 9%, so that the writes' latencies say nothing. Cells are the mean append in µs, as a median of five to eight slots. In the second run another writer took 400 MB a second.

| | first | second | the device in the first: MB a second; requests |
|---|--:|--:|---|
| as shipped | 2,187 | 2,251 | 317; 29,700 |
| two writes, and then `fdatasync` | 2,157 | 2,860 | 309; 24,900 |
| no blanking, as a bound | 2,130 | 3,117 | 235; 30,900 |
| that, and one copy | 1,482 | 1,941 | 147; 20,600 |
| the sync of another file, which spares the inode | 1,711 | 2,004 | 332; 25,000 |

So outside a spell it is trips to the device that count, and not bytes. Both options that save a trip weaken a promise.

None of these was built:

| | bytes saved at peak | against it |
|---|---|---|
| LZ4 on each batch | It took 16% off the records of a real segment, whose values are random. That is about a ninth of the device's | A new stored form, and by estimate 3 µs a write. Values that compress would gain far more, so try this first |
| A window held at 128 MiB | In a third of the city the log stopped growing after 25 s, and the engine wrote 32 MB a second in place of 9 | It wins only the first minute, and cost 10 µs a write |
| A second copy only of the newest MiB, in a ring inside the segment, with parity for the rest | On paper, half of the blanking, and half of the log's room | A new format and a new argument for recovery |

A window of 1 GiB from the start reuses none of the set-up's segments, and asked for up to 520 MB a second.

## The node that is found slow in the set-up

We logged the verdicts in four set-ups, and each had one or two. The node answered in 2 to 3 ms. But its syncs took 100 to 330 ms, against a bar of 80 to 300, while the bulk load filled the one disk.
Those that we printed held 3,700 to 6,100 replicas, so we take it that their batches were the largest. The rule compares waits, and not how much each disk was given.
If such a node is still in its slow start as the load begins, its site's leaders wait on a spare, and [come back at second 26](../quiet-spares.md#leaders-that-begin-on-a-spare). Those four runs were too short to show that. We did not change the rule.
