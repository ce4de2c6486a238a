# Counting what cannot be evicted

## The problem

Nodes of 512 MiB aborted in three ways, with no fault: [idle queues](bugs/idle-queues-killed-nodes.md), [a feed's groups](bugs/feed-groups-killed-nodes.md) and [large values](bugs/large-values-killed-a-small-node.md).
The [budget](memory-budget.md) gave the cache a quarter, whatever else the node held. Partitions' records were limited by their number alone, and the tables of feeds and queues not at all.

## Options

| option | verdict |
|---|---|
| A fixed share for feeds, which drops entries when it is full | Not built. A group's table is the only index of what it lacks, so it would need a sweep of the disk. |
| **Count the tables at each tick, by their lengths. The cache gives way to them, and a node whose tables are full is given no partition** | Chosen. The count needs no walk. |
| Report full tables as more replicas | Not built. Balancing and the timeouts of elections read that number. A node reports a cache of over 100% in its place, which older nodes take for a full one. |
| For large values, take only a part of `RLIMIT_DATA` | Not built. The shares for requests must still fit the largest one, and resident memory was near the limit too. |
| For large values, jemalloc's `retain:false` | Not chosen. It lowered the data segment and not the resident memory, and each hole would be a mapping. |
| **For large values, take the fixed uses off the cache, and keep files and queues in pieces** | Chosen. |

## Measurements

Puts of 1 MiB on 48 connections, three nodes with `--memory-mb 512`, one run each on a crowded machine. The figures are the highest of any node.

| build and limit | cache, MiB | resident, MiB | data segment, MiB |
|---|--:|--:|--:|
| debug, no limit, 35 s | 128 | 378 | 537 |
| the same with `retain:false` | 128 | 375 | 436 |
| debug, no limit, 35 s | 32 | 278 | 393 |
| `bf22d2d2`, `RLIMIT_DATA` of 512 MiB | 128 | 456 | two nodes aborted after 34 s |
| the same, 70 s | 64 | 339 | 497 |

The `heap` test of `sim` kills a node, and compares what the allocator frees with what the node had counted. These are bytes for each replica, of which a third lead.

| | counted, just written | taken | counted, at rest | taken |
|---|--:|--:|--:|--:|
| one timer | 1,591 | 1,756 | 1,039 | 709 |
| with 16 groups that are behind | 2,632 | 2,708 | 1,366 | 972 |
| with 64 queues that have no workers | 1,996 | 2,064 | 1,443 | 1,018 |

## What is left

- Full tables stop only new partitions. A new group, or leads that fail over, can still enlarge them, and the cache gives way only down to a sixteenth of the budget.
- The test sees the core. It does not see the frontend, the engine or the allocator's own waste.
- No node has run in a real cgroup.
