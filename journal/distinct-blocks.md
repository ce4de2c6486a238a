# What brings the disk's slow spells on

This explains [the slow spells](slow-spells.md), and changes nothing: **`peak` still misses 15 ms in most runs of a minute.**

## The problem

`peak`'s write p99 was 15 to 20 ms with no stolen time. All runs here are plain builds of `09236fb0`, on virtual machines of 32 AMD EPYC cores that ran nothing else.
Their one virtio disk has ext4 with no journal. The switches and scripts are in `94ec0e9a`, and `fb5a6d55` removes them.

| 30 s, in turn | write p50 / p99, ms | the p99's `sync` stage | CPU for a write, µs |
|---|---|---|---|
| `bf22d2d2` | 9.7 / 1,065; 9.2 / 25.1; 9.2 / 16.1 | 667; 18.0; 8.0 | 294, 296, 288 |
| `09236fb0` | 9.3 / 17.4; 8.7 / 11.9; 8.9 / 12.0 | 9.2; 3.5; 3.1 | 309, 284, 297 |
| that, with its disks in memory, for 20 s | 8.0 / 11.9 | 0.9 | 323 |

**The fixes since `bf22d2d2` cost nothing that shows.** The rows differ by the disk's spells, so they are no gain either. In the first run the disk stood still for 1.3 s, and there were 539 elections.
Outside a spell a second's p99 is 11 to 13 ms. In the runs that miss 15, 53 to 96% of the slowest hundredth waited for a sync, in four or more zones at once.

## The cause

In a traced spell the device ended no request for 44% of the time, in pauses of about 3 ms. A tenth of the log's writes took over 4 ms, and a flush mostly 0.1.

One writer then went round files of several sizes, alone, with direct synced writes of 256 KiB (`x/w.py`):

| its file | MB a second | the share of its time in writes of over 3 ms |
|---|---|---|
| 64 MiB, 1 GB, 2.5 GB, 5 GB | about 600 in the first round, then 1,000 | none |
| 10 GB | 550, and down to 230 after 7.5 GB | up to 58% |
| endless | 550, and 300 after 7 GB | 60% |
| 5 GB, held to 400 MB/s for 50 s | 400 | at most 1% |
| endless, likewise | 400, but 275 for 8 s after 8 GB | 58% in those |

**So the disk takes about 7 GB of distinct blocks at any rate, and then holds its writer back.** That is how a host's cache behaves at its limit of dirty pages, though we cannot see the host.
The city holds 6.7 to 7.5 GB when its warm-up ends, and 17 a minute later. Its first spell mostly comes 5 to 10 s into the measured time. So the city's own writes are enough to bring the spells on.

A second has 190 MB of log, in two copies, 140 of blanks for the growing log, and 20 of saves. The log grows for minutes, since `ce613fef` let it reach eight times what is saved, where it was four.
By reading, that is also why `bf22d2d2` takes more room than `871cc16f`.

## Bounds

These turned within two runs, in 16 slots of 0.64 s each. Cells are the median slot's p50 / p99 in ms, for each run. The last column is the four rounds of the one spell.

| | p50 / p99 | a mean append, µs | p99 in the spell |
|---|---|---|---|
| no switch | 9.07 / 12.1; 8.91 / 12.4 | 1,034; 1,116 | 16, 18, 48, 16 |
| the log writes over the same 2 MiB, and blanks nothing. **Not durable** | 8.90 / 11.6; 8.76 / 11.5 | 906; 924 | 11, 13, 12, 12 |
| one copy of the log | 8.58 / 11.6; 8.49 / 11.5 | 694; 742 | 10, 16, 23, 11 |
| both | 8.47 / 10.9; 8.35 / 10.9 | 639; 637 | 14, 13, 11, 11 |
| two writes, and then `fdatasync` | 9.05 / 12.4; 8.92 / 12.1 | 910; 959 | 13, 16, 75, 12 |
| a sync beside the writes, so that the inode's write overlaps them | 9.42 / 13.2; 9.36 / 12.5 | 1,255; 1,358 | 19, 17, 17, 13 |
| a beat of at most 400 µs | 8.70 / 12.7; 8.61 / 11.8 | 1,102; 1,124 | 11, 15, 16, 15 |

The second row also had two slots of 21 and 22 in the first run. Giving up a copy would not end the spells, and no row reaches 10 ms. The core that takes the disk's interrupts is busy three quarters of the time.

## A shorter log, which lost

In `83db5208` a window outgrows both its usual size and its saves only to last 20 s. These are runs of 60 s, in turn, on three seeds.

| | write p99, ms | CPU, µs | GB at the end | MB/s: blanks, saves, compactions, discards |
|---|---|---|---|---|
| as it is | 16.5, 13.6, 16.6 | 300, 306, 311 | 16.7, 16.5, 17.8 | 143, 19, under 5, 2 |
| that rule, which gives about 128 MiB | 101, 13.4, 17.9 | 326, 308, 345 | 10.4, 9.5, 10.8 | 18, 61, 25, 59 |
| a window of 64 MiB | 16.6, 17.7, 16.9 | 337, 335, 333 | 7.4, 7.1, 7.8 | 7, 100, 59, 127 |

The run of 101 lost 4.4% to the hypervisor, and the others under 1%. The saves that replace the blanks are new blocks too, and must be discarded. So the room falls by two fifths, the tail stays, and the CPU rises. It was dropped.

## What stands in the way

The city writes over 200 MB of distinct blocks a second with any window, and has used up this disk's 7 GB before it is measured. A log that is short enough needs saves that cost more than it spares.

Not built: a small ring with both copies for the newest records, behind which full segments are packed into one copy with parity. That would be about 100 MB of new blocks a second, with no blanks.
It needs a new format, and writes more in all once a log has stopped growing. We did not time a cluster of that age, which blanks nothing.

The aim of 10 ms is not the disk's: with no disk at all the p99 is 11 to 12.

## Wrong guesses

- That a shorter log would end the spells. Two early runs with one gave 13.6 and 15.5, beside 17.3, 51 and 44 without, and that was luck.
- That one copy is often done long before the other. In a model of 18 logs their p99s were within 0.1 ms.
- That the lab's history, which the kernel writes out every 30 s, makes the stalls. They came as well when it was written out at once.

One lead is not traced. In three of twelve runs the balancer moved 1,200 partitions with no fault. Those runs missed 15 ms too, and two had a p99 of about 14 between the spells.
