# A slow disk is no queue

## The problem

Some whole runs of `peak` had a write p99 near 425 ms, and a read p99 near 315, with no election and no failed request. We had put them down to a noisy host.
Then one came while the hypervisor took 0.06% of the cores. Its trace gave 390 of the 432 ms to the wait before the call was sent, and 31 to the sync.
The disk had been slow for three seconds, with mean appends of 3, 4 and 10 ms. The p99 of those seconds was 133, 725 and 309 ms.

[The window](../docs/internals/flow-control.md#the-window) was 40 divided by the longest delay. A call waits for about one and a half syncs, so with syncs of d seconds a stream could send about 18 / d² a second.
That is 5,000 at 60 ms, and the hot partition's stream needs well over 10,000. Its backlog then grew in the client for as long as the disk was slow, and took reads with it.
Three nodes with syncs of 30 to 90 ms for one second showed the same: a p99 of 690 ms.

## The options

| | |
|---|---|
| A larger constant, or a higher least window | On paper: a spike would queue more in the node |
| Take each follower's reported sync wait off its delay | On paper: the report comes with the vote, and the window shuts before that |
| Leave the disk out altogether | On paper: a disk that lacks bandwidth would be found only once 2 MiB wait for it |
| **A delay that the node's own syncs explain counts for at most 10 ms** | Built |

Only the node's own disk is asked. If one follower's alone is slow, the other makes the quorum, and calls are so quick that a small window is enough.
Long turns also make syncs seem long, so twice the thread's delay still counts. Background work goes by the whole delay, as before, since it would add to the disk's load.
From 250 ms the disk has stalled, and the window shuts as it did.
So it does in the first two seconds of an outage, when it is the elections that make syncs long. Without that, the slowest local call in the story of a dark neighbour took 320 ms and not 291, and that story failed.

## Results

Three nodes took 9,000 writes and as many reads a second, 4,000 of each for one partition. In three of twelve seconds every sync took 30 to 90 ms. The runs alternated, with the disks in memory.
`x/slow-disk.sh` in `a7198e60` runs it. The later build also has the other changes of that hour.

| p99, ms | before | after |
|---|---|---|
| writes | 496, 557, 549 | 139, 135, 138 |
| of that, the wait to be sent | 406, 514, 478 | 0, 0, 0 |
| reads | 457, 518, 516 | 15, 13, 24 |

What is left is the two syncs that an unlucky write waits for. In [nine whole runs of the city](runs/peak-at-ead9f600.md), most on a busy host, the wait to be sent was at most 1.6 ms of the p99.
We did not measure `capacity` with it. A stall of over 250 ms still shuts the window, which then takes some 300 ms to reopen.

## The wrong guess

That these runs were the host's fault. We had caught its disk standing still for seconds, and took that for the explanation. But three p99s of 414 to 428 ms were too much alike to be noise, and reads need no disk.
