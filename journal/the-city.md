# Fitting the city on 32 cores

**Partly overturned.** The fixed flush window and the rests are gone. See [batching by need](batching-by-need.md).

All figures are `peak`. Unless it says otherwise they are from an otherwise idle 32-core virtual machine
whose host had other tenants. That matters more than most of our changes: one build gave a p99 of 15.9
and of 30.0 ms within five minutes, as the time that its processors waited for the host's went from 0.5
to 52 s.

## The bottleneck

The baseline spent 335 to 435 µs of server CPU on each write and its read, which is 17 to 22 cores, and
the load took 4 more. The profile was flat: 42% in the kernel, and no function of ours above 0.7%. Each
node wakes about a thousand times a second with cold caches, to handle two requests and three frames. So
only fewer wake-ups and fewer frames count. Behind that is the disk: 54 logs share it, and a sync takes
1.3 to 2.9 ms at p50 and 4 to 10 ms at p99. A read, which touches no disk, is 3 to 4 ms quicker than a write.

## What we changed

| change | why | what it did |
|---|---|---|
| Shed leaders only from a busy node | The balancer made 8,000 to 17,000 handoffs a minute where 1,700 were wanted, to even out nodes that were all nearly idle. Each broke up a team. | 2,100 to 3,400 a minute |
| One frame every 2 ms to a far peer | A quarter of the partitions made most of the frames. | with the next, 4.4-4.9 frames a write became 3.6-3.7 |
| A flush window of 1 ms | See [threads and wake-ups](threads-and-wake-ups.md). | |
| Announce a change of zone to every zone | Players who turned up in another zone waited for the directory first. | visitors' p99 from 428-442 to 216-219 ms; far moves from 3.9-4.2 round trips at p50 to 2.4-3.0 |

Together, in runs that alternated with the baseline, they took p99 from 56.6 and 77.3 ms (its third run
never got through its set-up) to 22.3, 22.9 and 34.1 ms, and CPU from 408-430 to 394-403 µs. We did not
measure them one at a time.

Then we counted the window from the *end* of a turn. A frame that is delayed by 1 ms now leaves on the
wake-up that begins the next turn. CPU was 341 to 369 µs in the next six runs. Much of that gain is the
injected delay's own cost, which real links do not have.

## What lost: resting the log (9082d17)

If the disk's queue is the trouble, fewer syncs should shorten it. One run each, with a least time
between the starts of two syncs:

| window, µs | least period, µs | waited for the host, s | syncs a write | write p50 | write p99 |
|---|---|---|---|---|---|
| 1,000 | none | 0.5 | 0.41 | 11.1 | 15.9 |
| 1,000 | 1,700 | 0.5 | 0.42 | 10.9 | 21.9 |
| 1,000 | 2,700 | 0.4 | 0.33 | 10.7 | 24.8 |
| 1,500 | 2,700 | 0.5 | 0.33 | 11.1 | 17.4 |
| 750 | 3,700 | 0.7 | 0.25 | 10.8 | 42.2 |
| 1,000 | none | 52 | 0.28 | 13.9 | 30.0 |
| 1,000 | 2,700 | 14 | 0.31 | 11.8 | 24.7 |
| 1,000 | 3,700 | 19 | 0.25 | 11.7 | 21.8 |
| 500 | 2,700 | 41 | 0.28 | 13.6 | 25.0 |

It gained 0.4 ms at p50 and nothing that we could see at p99, since a sync took over a millisecond even at
12,000 a second. We removed it, and [later brought it back](one-disk-for-many-logs.md).

## Wrong guesses

- That a longer window would cut CPU in proportion. A saturated machine batches by itself, so the window
  mostly turned waiting in the run queue into sleeping.
- That confirming reads with only a majority would save frames. On paper it saves none inside a zone,
  because a node sends to both of its team in every turn anyway. Not built.

## What is left

The window costs a write about half a millisecond at each of four steps, and the shared disk three to four.
A p99 of 8 ms needs cores to spare and a disk for each node, where the window can be set to zero.
