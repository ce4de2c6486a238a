# A lean loop for the peer links

**Problem.** A frame crosses a channel and its link's task on the way out, and a reader's task and a channel on the way in. A traced write
had spent 2.2 ms at p99 between nodes, and we suspected those hops.

**What we built** (`4e02f51`, removed in the next commit). The node's own task owned the sockets. Each link had a waker that put it into a ready
set, frames were encoded straight into the link's buffer, and a turn ended with one write for each link. It passed the same tests, and was about
140 lines longer.

Cells are the p50 / p99 of `local` writes in ms, and then server CPU for a write in µs. The runs alternated on a 32-core virtual machine that ran
nothing else, in the same sitting as the result of [batching by need](batching-by-need.md#the-result).

| | a task for each link | the lean loop |
|---|---|---|
| `quiet-zone`, 10 s | 5.6 / 7.1, 5.3 / 6.3, 5.5 / 6.8; 688 to 731 | 5.6 / 6.9, 5.3 / 6.2, 5.5 / 6.5; 696 to 743 |
| `peak`, 15 s (the host was busy during the first pair) | 14.7 / 24.7, 11.6 / 16.6, 12.3 / 18.9; 379 to 383 | 17.3 / 29.8, 11.7 / 17.0, 12.3 / 19.2; 348 to 381 |

The lean loop's p99 in the quiet zone was 0.1 to 0.3 ms lower in each pair, which is less than the runs differ among themselves. Eight more runs
of each on an 8-core machine gave 5.6 to 14.2 ms with tasks and 5.6 to 9.4 without, with medians of 6.8 and 7.3.

That machine also ran `capacity` twice with each, on two cores a node and with `--io-threads 1`. There the two do differ, because the lean loop keeps
the links on the node's thread:

| | a task for each link | the lean loop |
|---|---|---|
| CPU for a write at 80,000 a second, µs | 45.6, 46.7 | 39.5, 39.8 |
| writes a second when offered 320,000 | 230,000, 225,000 | 204,000, 206,000 |

**Choice.** We kept the tasks. With the default settings the two cannot be told apart, the tasks are less code, and `--io-threads` exists to raise the
highest rate. The lean loop is worth another try if a node gets a thread for each core, and `--io-threads` goes.

**The wrong guess** was that a hop between tasks costs much. On one thread it is a push onto a queue, and wakes nothing. A profile of `quiet-zone` without
naps had 70% of its samples in the kernel, over half of those in switching and waking threads. All of tokio was 6%, and the peer links' own code 0.5%.

**We did not build a lean batched stream.** In that profile `h2`, `hyper` and `tonic` together were 1.8%, and [earlier figures](batched-stream.md) agree.
It would be a second wire protocol for every SDK. That is an argument from a profile, and not a comparison of two builds.
