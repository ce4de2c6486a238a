# A delay is no load

## The problem

On separate machines, the wait for credit was 85 to 98% of every write p99 over 400 ms. On twelve machines the busiest site had a p99 of 1,679 ms, of which 1,578 was that wait.
Its machine lost 44% of its time to the hypervisor, a bare write there took 126 ms at p99, and its nodes used 1.5 cores of 8.

[The window](flow-control.md) is 40 / d for a longest delay of d seconds, and a call takes about 1.5 d. So a stream can send a cost of 27 / d² a second: 7,400 at 60 ms, where that site needs 36,000.
[A slow disk](a-slow-disk-is-no-queue.md) had been excused, but no other cause. Simply opening the window had made real overload worse.

## The options

What is needed is to tell a delay that the calls cause from one that they only meet.

| | verdict |
|---|---|
| At least what the stream was answered in the last 60 ms | Built. It did nothing for a lone stream on a quiet machine, which the window does not hold back at 40,000 writes a second. Under steal, calls take longer than that. |
| The least delay of a period in place of the longest, as in CoDel | On paper: a follower's least lag is 15 ms on a starved machine, and the same on a full one. |
| Room for the stream's usual rate, unless it is in excess | Built. The p99 was 1,057 and 3,326 ms, against over 4,500 twice. A stream that begins under steal has no usual rate, and one that is in excess for want of room stays so. |
| The thread's idle time | On paper: wake-ups fill it. The thread runs 60% of the time at 2,400 writes a second. |
| The wait that placement goes by | On paper: it includes the wall-clock waits of the connections' threads, and so the steal. |
| **Room for the stream's recent rate, while the CPU time of the node's turns is short** | Kept. |

Three things keep a flood from using that room.

- Only a cost of 50,000 a second counts. Four delays' worth of that is less than one core has under way at the same delay, so one stream cannot lengthen the delay by it.
- Many streams can, and then the node's turns grow. From 3 ms of waiting for its work, it gives no such room until that is under 0.9 ms.
- The rate is that of answers. A node that loses its core answers little, and after one late turn it already holds more than the room.

## Results

Three nodes, and one client with 8,400 writes and as many reads a second, half of them for one partition. Signals stopped each process for random spells of 14 ms on average and 110 at most:
the leader and the client for 55% of the time each, and the followers for 10 and 40%. The builds had no link-time optimisation, and each figure is one run of 8 s.

| | write p99, ms | of that, the wait for credit |
|---|---|---|
| before | over 5,000; 4,522; 1,696 | 4,387; 4,374; 1,638 |
| answers count as recent for 125 ms | 270, 281 | 109, 78 |
| and the slow start still applies after a pause | 399 | 235 |
| and a stall does not end the room | 348 | 148 |
| **they count for 250 ms** | 264 | 13 |

The first two runs before it failed 11,754 and 908 requests, and no other run any.

| what it costs, in two pairs | before | after |
|---|---|---|
| `greedy-client`: the others' p99, ms | 28, 26 | 34, 26 |
| `hot-partition`: the others' p99 | 25, 25 | 24, 24 |
| its refusals' p99 | 416, 416 | 631, 406 |

The simulator's stories of overload pass unchanged.

On twelve machines, the build with 125 ms ran in pairs with the one before it. At the customer's load no busiest site lost over 32% of its time, and neither build failed a request. So the first case has not been seen mended there.

| a zone is lost at three times that load, under much steal | before | after |
|---|---|---|
| failed elsewhere | 442,469; 361,102 | 296,449; 252,738 |
| recovery, p99, ms | 18,612; 7,832 | 2,441; 2,851 |
| the zone's return, p99, ms | 954; 1,212 | **3,047; 3,146** |
| failed elsewhere, in three earlier pairs whose cluster ran at level 1 | 111,771; 177,949; 707,853 | 378,833; 378,135; 416,023 |

The busiest node's thread was full in those, so they say little about this change. The slower return is not traced.

## What is left

- A node whose turns are long with elections has no time to spare, so its streams still have only 40 / d.
- A leader with spare time, whose followers are full, lets them fall up to 250 ms behind.
- A delay of 250 ms shuts the window as before.
