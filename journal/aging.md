# Why `aging` missed

## The problem

`aging` wants a write p99 under 15 ms in every tenth of 15 minutes. The worst tenths of [three earlier runs](background-writes.md#results) were 11.7, 18.4 and 25.0 ms.
Those figures rose with the share of the CPU that the hypervisor took, but nobody had shown that this was the cause, or that the state's growth was not.

All figures here are from one virtual machine of 8 cores, with the three nodes on one disk. Other busy machines shared its host.

## The trace

We ran `618b08f` for the whole 15 minutes, beside a probe that shares no code with Edgeward. Every 10 ms the probe slept, made a synced write of 4 KiB, and timed both.

| tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| write p99, ms | 9.1 | 8.7 | **15.5** | 9.0 | **15.6** | 8.6 | 9.7 | 12.0 | 11.7 | **31.9** |

The hypervisor took more than 15% of the CPU in three half-minutes: 19%, 19% and 38%. They ended 270, 450 and 930 s after the start, one in each tenth that missed. In them the probe's own p99
was 4.3, 4.6 and 12.4 ms for a write, and 2.2, 2.2 and 6.7 ms for waking up. In quiet half-minutes those were about 1 and 0.3 ms. **The misses were the host's, and the p99 hardly grows with
the state**: the first tenth had a disk of 1.7 GB, and the sixth, which was the quickest, had 3.1 GB.

That left the tail on a quiet host, which decides how much of the host's noise a run can absorb. A profile of the node threads showed them busy without a break for 60 ms and more, mostly in sweeps.
We then logged every write, and every sweep, flush, compaction, long turn, slow sync and batch of over 900 KB. This table has only the seconds in which the hypervisor took under 0.5%, from one run of 150 s:

| writes that were due during | share of all writes | share of the slowest 1% | their p99, ms | the others' p99 |
|---|---|---|---|---|
| the 20 ms around a write of 1 MiB | 4.1% | 68% | 25.8 | 6.8 |
| a sweep on any node | 9.3% | 22% | 12.0 | 7.7 |
| a flush of the engine | 54% | 62% | 8.9 | 7.7 |
| a compaction | 13% | 9% | 7.6 | 8.4 |

## What we changed

Every move makes a node's counts stale, so each node swept all 50,000 partitions every 1.5 s, which took 53 ms at full speed. A sweep that only counts or tidies now
takes 20 µs for each partition, which used to be the pause between sweeps. A sweep that follows a failure still runs at full speed.

In the same kind of run, writes during a sweep then had a p99 of 7.6 ms and the others 7.5. The p99 of all quiet seconds fell from 8.2 to 7.6 ms. That is one run each, and the second had other changes too.

We then ran the whole 15 minutes once more, with the same seed. This build also had the new detector, links and flow control, so the difference is not the sweep's alone.

| | target | `618b08f` | after |
|---|---|---|---|
| the hypervisor took | | 4.1% | 7.5% |
| write p99 by tenth, ms | | see above | 8.1, 9.3, 9.3, 11.8, 10.9, 14.7, 14.3, 13.4, 10.2, 12.1 |
| the worst tenth, ms | under 15 | **31.9** | 14.7 |
| the last tenth over the first | at most 1.25 | **3.5** | **1.49** |
| elections and failed requests | none | 0 | 0 |
| the disk beyond 1 GB, over the live data | under 3 | 1.75 | 1.62 |

**The ratio was missed.** The hypervisor took under 3% in each half-minute of the first tenth, and 6 to 18% in those of the last. We had no host that stayed quiet for 15 minutes, so we have not shown that the ratio is met on one.

## Wrong guesses

- We expected compactions or cold pages, since both grow with the state. Writes during a compaction were no slower than others, and slow page reads overlapped under 1% of the slowest writes.
- Touching a fresh MiB takes 0.6 ms on this machine, so we had the allocator keep freed memory for 30 s instead of 3. The host was too busy during that run to show anything, and we did not keep it.

## What is left

Writes of 1 MiB are now 72% of the slowest 1%, and without them the p99 would be 6.2 ms. Such a value is encrypted, copied and synced in one piece, in line with the small writes on the client's stream,
on the peer links and in the log. Sending it in pieces on the bulk lane would help, and we did not build that.

`aging` will still miss on a host that takes a fifth of the CPU for half a minute. A report says how much it took.
