# A hot partition's own limit

## The problem

In `hot-partition` the neighbours were well, but the flood's refusals took 4.5 s at p99, which is a call's cutoff. In the fleet, the site with the hot partition failed 177,490 requests.

Two things made the 4.5 s, and it took both. The lab's flood begins a second after the cluster was founded, while its nodes still count as recovering, so the stream was excused.
Meanwhile the caller reached its limit of 100,000 calls, and from then on added one only as another ended. Demand then equalled service, which is not excess. With 14 s of idling before the load, the same build refused in 487 ms.

Two more harms come from reading, and need many clients. The admission queue gave turns by connection, so a hundred connections to one partition had a hundred turns to a neighbour's one.
And 780 connections at the least window fill the table of requests, which then refuses everybody.

## The options

| | verdict |
|---|---|
| Any backlog that stands for half a second is excess, as in CoDel | Not built. An import that keeps 256 calls under way on a slow disk would fail where it now only waits. |
| A new cluster does not count as recovering | Not built. It mends the scenario and no user's flood. |
| The node refuses a hot partition's calls at once, above some rate | Not built. Each refusal frees credit, so the whole flood would cross the network and be decoded. It is cheapest where it waits now, in the client. |
| A window for each partition | Not built. It needs a change in four SDKs. |
| **A stream that is mostly one partition has no excuse, and its standing backlog is excess** | Kept. The SDKs take turns by partition, so only that partition's calls wait long enough to fail. |
| **Hot partitions share one turn in the admission queue, and none holds more of the table than is left free** | Kept. Each has a test, and neither was measured on real nodes. |

## Results

Three nodes of one core, with disks in memory, on a busy machine. Each figure is one run of 6 s.

| `hot-partition` | refusals, p99, ms | the neighbours' p99, ms | their failures |
|---|---|---|---|
| before | 4,522, 4,522 | 30, 30 | 0 |
| no new excuse for a hot stream | 1,130, 1,237 | 29, 26 | 0 |

With the nodes and the lab on three cores in all, and a flood of 80,000, the second row took 1,475 ms. Ending a hot stream's excuse at once made that **582 and 508**, which is what ships. No neighbour failed, and their p99 was 91 to 103 ms with either build.

We had guessed that the second row would do. But a flood's first period is served too little to count as hot, and earned an excuse for two more.

`greedy-client` floods many partitions, and is still excused while its new cluster counts as recovering. A stream that carries both a flood and over 10,000 other calls a second can still be held to too small a window for those.

## One Go client

A Go client on two cores that was offered 100,000 writes a second to one key completed 6,000 to 13,000, while the leader used a third of a core. We had guessed at the node's credit.
But the stream's reader waited for the dispatcher's lock: for 19 s in one trace. Go hands a contended lock on in order, and each new caller joined that line.

A caller now pushes its call on a list, and only the one who found the list empty takes the lock, for all. Timers and cancellations pass a second lock first.

| 100,000 offered, one run each | two cores | four cores |
|---|---|---|
| before | 13,000 | 90,000, with a p99 of 593 ms |
| after | 58,000 | 100,000; 130 ms |
| and the node calls the backlog excess | 69,000, and the rest refused | |

Two cores are then full. A call's goroutine, stack and timer cost about 23 µs, with the caller's own work.
