# The disk's slow spells, and one pace for background writes

## The problem

Runs of `peak` of 12 s had a write p99 of 14 to 16 ms, and runs of 60 s anything up to 146. Bursts lasted 5 to 10 s, and nobody had traced them.

All figures are from the full city with a plain build and seed 1, on a virtual machine of 32 cores that ran nothing else. Its one disk has ext4 with no journal, mounted with `discard`.
`x/trace.py` in `e641e0a2` reads each thread's written bytes and the device's counters every second. `seconds` in `report.json` now has each second's write p99 beside what was saved and written.

## Who writes

| MB a second, all nodes | seconds 5 to 20 | from 30 on |
|---|--:|--:|
| the log, both copies | 190 | 195 |
| blanking new segments | 30 to 100 | 110 to 190 |
| the engine's flushes | 35 | 35 |
| its compactions and collections | 2 | 10 |
| the rest, which we take for the inode that each sync writes | 20 | 20 |
| the device | 270 to 370 | 350 to 480 |
| discarded, which is not writing | 5 | 5, and from second 40 up to 190 |

**A burst is the disk's host, and our bytes make it hurt.** Alone, four writers of 1 MiB with syncs got 2,000 MB a second for 4 s, 470 for 4, 2,000 for 5, and then 500 for 13.
In the one strong spell that we caught in the city, a write waited 0.8 ms in the device where it usually waits 0.2, and the longest sync was 33 ms where it usually is 10. The nodes went on writing 357 MB a second,
no more than before it. Two fifths of that was blanking. That run's p99 was 17.9 ms.

**Two things build up.** The log first reuses the segments of the set-up, and then has to grow, since its window grows with what is saved. So nearly every block is written blank and then filled, for the whole run.
And once partitions are saved a second time, collections delete files. On a quick disk, seconds with over 100 MB of discards mostly had a p99 of 14 to 16 ms, and those with few of 11 to 13.

The nodes were not in step: 2 to 10 of the 18 busy ones flushed in any second.

**We found no regression at the disk.** `559070fa` gave 14.7 and 14.2 ms, in turn with 17.9 and 20.4 for `f20d0e95`. Both wrote the same for the first 24 s. A spell hit each run of the later one and neither of the earlier.
The later one also wrote up to a tenth more log from about second 28. In later runs that was 1,300 extra handoffs, which we did not trace. We did not run `871cc16f` itself.

## What we built

**One pace** (`storage/pace`). A disk compares its last 32 appends with its last 16,384. Background writers may go at 16 MiB/s while the two are alike, and at 1 MiB/s once the recent ones take half as long again.
Each writer overrides that only to be in time. The engine used to write at 32 MiB/s or more, on nodes that save 2.

**A stock of blank segments** (`storage/log/stock`). A pace is of no use to a writer with a deadline, and blanking had under a second of slack. A log now keeps a third of its length in hand, up to 16 segments, which is 5 to 12 s at peak.

**Dead files shrink by 1 MiB at a time** (`storage/folder/deletion`). A lone writer with syncs ran while 64 MiB were freed in 0.6 s. These are medians of twelve rounds in random order, on a disk that builds shared:

| freed | nothing | four files at once | a file every 125 ms | 4 MiB at a time | 1 MiB at a time |
|---|--:|--:|--:|--:|--:|
| ms spent in writes that were 3 ms late | 3.3 | 10.4 | 15.9 | 13.8 | 3.7 |
| the longest write | 3.3 | 5.0 | 6.2 | 5.8 | 3.7 |

Two cruder trials before it showed no gain from the steps, and the steps take three times as long in all.

## Results

These runs alternated. They have the pace and the stock, and not yet the steps of deletion.

| | write p99, ms | CPU, µs | MB/s: blanking | flushes | compactions | the device |
|---|---|---|--:|--:|--:|--:|
| the old rates, no stock | 13.8, 13.1 | 345, 344 | 124 | 32 | 6 | 395 |
| **the pace and the stock** | 13.2, 12.2, 13.3 | 323, 320, 323 | 133 | 31 | 6 | 385 |
| those, and a window held near 128 MiB | 13.4, 13.6 | 325, 328 | 37 | 66 | 27 | 350 |

**No slow spell hit any of the seven, so the gain in a spell is not measured.** By the counts, the city would ask for about 250 MB a second in one, where it asked for 360.
The stock made all but 2 MB a second of the blanks, so they can wait. They do: in half the city, on a busier machine, three other writers took the disk for 6 s.
Blanking fell from 83 MB a second to 7, no segment had to be made in a hurry, and the stock was refilled afterwards. That run had no control. We did not time the pace and the stock apart.
The CPU differs because both old runs had those extra handoffs and no new one did. We do not know why, so we do not count it as a gain.

In the new runs the set-up's saves ran two seconds into the warm-up, since the first flush after a pause took the saves for slow. It now measures them from their first write too.

## What lost

- **A window that grows slowly** (`8df02395`, and the last row). Blanking falls by three quarters, but a busy partition is rewritten once in every window, and each rewrite is garbage to collect and discard.
  The device is spared a tenth, and the tail is no better. Starting from 32 MiB, in half the city, saved no bytes at all.
- **A rest of eight appends after each piece** needs no past to compare with. On paper it slows blanking below what a growing log needs on a quick disk, and does not stop it on a slow one.

Not built:

- **No blanking,** with `fallocate`. A zeroed sector would then pass for [one that was never written](torn-or-damaged.md).
- **Parity in place of the second copy of a full segment.** It would halve the blanking, and needs a new format.

**So a put costs as many bytes as it did** while the log grows. A third of them end when it has reached its window.

## Wrong guesses

- That the bursts were the engine's flushes, or nodes in step. Flushes are a tenth of the bytes, and no more in a burst.
- That a shorter log would be cheaper than blanking a longer one. We had left out the collections.

## The stock was dropped

Four whole runs with it each met two spells, the first about 8 s into the load, just after the stock had been filled at 450 to 550 MB a second. Two runs of `f20d0e95` between them met none.
So we switched it off in one build (`23ea9761`), for runs of 30 s in the order on, off, off, on, on, off. Other switches turned within each run.

| seed | seconds with appends over 1.3 ms: with the stock | without | write p99, ms: with | without |
|---|--:|--:|--:|--:|
| 1 | 25 | 12 | 19.5 | 17.7 |
| 3 | 9 | 6 | 16.3 | 426, which was [the window](a-slow-disk-is-no-queue.md) |
| 2 | 10 | 0 | 16.3 | 12.7 |

**Inside a spell the p99 was 16 to 20 ms either way,** so holding the blanks back gains nothing. That the stock brings spells on is likely and not proved: they also come without it. The pace stays.

## Other ways to append, and to nap

These turned every second within those runs. Cells are medians of five slots, from the three runs with the fewest spells.

| | mean append, µs | write p50, ms |
|---|---|---|
| two writes with `RWF_DSYNC`, and a beat of 650 µs: kept | 988, 994, 968 | 8.83, 9.09, 8.70 |
| two writes, and then `fdatasync` | 811, 824, 827 | 9.02, 9.09, 8.83 |
| a nap that waits for the append, up to 1,100 µs | 868, 955, 895 | 9.22, 9.15, 9.28 |
| that, and ends with it from 400 µs | 941, 1,014, 995 | 9.22, 9.02, 9.22 |
| a beat of 450 µs | 1,021, 1,054, 1,080 | 8.90, 9.02, 9.09 |
| a beat of 900 µs | 848, 863, 952 | 9.22, 9.47, 9.22 |

A quicker append is mostly lost in the wait for the next beat. By arithmetic a nap that waits for it should have gained 0.35 ms, and it gained nothing. It does save a quarter of the turns, but the slots were too short to give the nodes' CPU.

**Both copies in one request** (`b3c519ad`) took an append from 1,285 to 855 µs, and the p50 from 10.3 to 10.0 ms, in one noisy run. But two adjacent bad blocks would then cost the disk, which today they do not.
Pairs of 8 KiB would survive that. In a model of 18 logs (`x/appends.c` in `a7198e60`) they gained 20 to 100 µs, and wrote half as much again. We built neither.
That model also showed a lone write with `RWF_DSYNC` waiting 4 to 5 ms at p99 on busy cores, where the pair took 1.1 to 1.4. We take it to be the kernel's worker waiting for its core.
