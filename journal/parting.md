# When the connections get a thread of their own

## The problem

[A second thread](every-core.md#a-second-thread-under-load) doubled what `capacity` sustains, but only with `--io-threads`. Our first switch went by the share of the time that the node's thread ran, and fired at 45,000 writes a second, where it only cost CPU.

## The signal

That share hardly moves with the load, since larger batches cost less for each write. The wait of an input for the thread's work does move. It is the share, times the CPU of a turn, and placement already goes by it.
These are single runs of 4 s on a busy machine, with three nodes of three cores, uneven puts, and disks in memory.

| writes a second | one thread: the wait, µs | p99, ms | CPU a write, µs | apart: p99 | CPU |
|---|---|---|---|---|---|
| 30,000 | 424 | 12.8 | 89 | 12.6 | 134 |
| 60,000 | 681 | 25.9 | 50 | 15.4 | 65 |
| 90,000 | 820 | 26.5 | 36 | 39.2 | 47 |

So they part at 600 µs. They rejoin by the rate of inputs, since parting itself shortens the wait. While they are apart, the node's thread parks on a futex, and has no runtime of its own in which a spawned task could be lost.

**That was too early for the city,** once turns had [a beat](the-beat.md). In one pair of 10 s runs of `peak`, nodes parted eight times, set-up included. It took 320 µs a write with a p99 of 17.0 ms, against 300 and 12.6 with parting off.
Below 50,000 inputs a second the wait must now be 2.5 ms. We estimate the city's busiest node at 30,000. `peak` was not run again for this entry.

## With waves

One run each of 5 s, on the quiet machine, with a plain release build of `0e46faa4`, `capacity`'s cluster and disks in memory. The switches are in `08e51c4e`.

| p50; p99, ms; CPU a write, µs | 200,000 a second | 300,000 |
|---|---|---|
| as it ships | 11.3; 34; 38.9 | 22.5; 58; 28.6 |
| no [waves](waves.md) | 54; 3,097; 24.4 | 203,000 achieved |
| the connections' thread wakes at most every 250 µs | 10.7; 23; 36.4 | 26.8; 182; 27.9 |
| the allocator's threads cache 200 objects of a size, and sizes up to 64 KiB | 10.3; 20; 37.2 | 17.7; 38; 28.7 |
| eight arenas | 10.7; 21; 37.8 | 18.9; 45; 29.0 |

None of the last three ships. The allocator's one lock seems to matter, but these are single runs, and both settings cost an idle node memory.

`capacity`'s steps of 2 s had a p99 of 14.0 ms at 148,000, and 16.5 at 173,000. The most was 325,000, at 24.3 µs. **No rate was held for 30 s:** the run stood still after its sixth step, with the cores idle, until it was ended at 200 s.
That is not traced. Its CPU time also fits a few writes that stayed in doubt after the overload, for which the lab waits 60 s in each step. Eight smaller runs with an overload did not show it.

`stadium` failed 1.5 million requests in 20 s. Its median was already 100 ms at 40,000 writes a second, while players were arriving, and it made 69,000 handoffs a minute after they had.

## The connections' own cost

With the usual mix, their thread's profile is flat: a quarter in the kernel, and an eighth each in copies and the allocator. Each call took a lock and read the clock for the node's lateness, each read checked its token again,
and calls waited in a tree. Those are now done once for a batch, and in a hash table. The profile puts that at under a tenth of the thread, and we did not measure it.

## The lab

Its load had a task for each request, and drew values from all over 32 MB. Without those it took 2.07 cores at 90,000 writes a second, against 2.35, and was 3 ms late at p99, against 10.
We had hoped for half. What is left is the SDK, and a packet for each client, link and tick. With twelve threads it offered 300,000 a second on six cores, and was under 1 ms late.
