# Packing a site's leaders

## The problem

A site's leaders were spread over its nodes, so each node sent thin frames and synced few writes at a time. The city's 54 busy nodes drove
[their naps](batching-by-need.md) to the limit and queued for one disk, and `peak` had never met its write p99 of 15 ms. The same load on one node a site did.

## The choice

A site's leaders go to its first node for as long as that has room. They spread to the next node when it is *busy* or *crowded*, and come back when it
has room again. Followers come from the leader's [copyset](teams.md) as before, so no two replicas share a site.

Our first patch counted requests: 15,000 a second to a node. That is a guess at one machine's speed and one size of write, so we looked for something to measure.

| signal | verdict |
|---|---|
| the share of time for which the thread runs | Naps hold it at 60% over a wide range. Five packed nodes of one run were all at 59 to 61%, with naps from 290 to 950 µs. |
| the length of the naps | It also grows while a node waits for a core. The idle nodes of that run napped for over 900 µs. |
| **the running share times the CPU time of a turn** | Kept. It is how long an input waits for the thread's other work. It was 12 to 15 µs on the idle nodes, 210 to 370 on the packed ones, and 550 on the one with the hot partition. |

A node is busy at 700 µs, which is where its naps have reached their limit. It is crowded if it leads over 4,096 partitions ([now 1,536](cohorts.md#choices)), which bounds a failover, or if its cache
is full, so that a site's data is not left on one disk. The first of those two is still a count.
