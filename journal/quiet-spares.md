# Quiet spare nodes

## The problem

In `peak` the 36 nodes that hold nothing cost 73 µs a write, and 0.62 of a write's 2.2 frames were heartbeats. The SDKs spread calls for distant leaders over all nodes of their site, and each forward had a spare node watch that leader closely.
The first node of each site also watches every spare node of its zone.

## The SDKs' choice of a node, which we kept

A distant leader is now reached through the site's own leader, while its stream has room. A backlog still spreads, as it does past a successor.
This is `peak` cut down to three zones and 18,000 writes a second, on twelve cores of a busy machine with the disks in memory. Each row had three slots of one run (`4cff5549`).

| | p50 of `local` writes, ms | spare nodes' CPU a write, µs | heartbeats a write |
|---|--:|--:|--:|
| before | 11.9 | 83 | 0.48 |
| **through the site's leader** | 10.9 | 58 | 0.35 |
| that, and a slow watch on spare nodes | 10.6 | 54 | 0.31 |

Some spare nodes held replicas in that run. Since a site's arrivals go to its first node they hold none, and at 11,000 writes a second the slow watch alone took them from 52 to 35 µs, and heartbeats from 0.25 to 0.09. We estimate 8 µs in the guided city.

## The slow watch, which is not shipped

`6a6e00ac` never watched a spare node closely, and failed `nodes_whose_disks_all_stall_by_turns_stop_stepping_aside`. A node asks its closely watched neighbours whether its stall is shared, and too few were left.
`0aa2eaa5` watches them closely while a node of the zone is down or slow, or stalls often. It passes that story, the other 29 of overload, and the 711 other tests of the simulator that we ran. It has not met the later changes to failure detection, nor real nodes.

We expected a slow watch to delay recovery, since spare nodes would learn of a death by a warning. It did not. These are alternating runs of 9 s on three zones, with the watch always slow. Cells are `recovery_p99_ms`.

| | close watch | slow watch |
|---|---|---|
| `node-loss` | 356, 397, 348 | 319, 330, 301 |
| `site-loss` | 315, 291, 307 | 311, 299, 303 |

Two earlier pairs in the city had `node-loss` 40 ms slower with the SDK's change, the slow watch, the beat and io_uring together. So the slow watch is not the cause. We did not time the others alone.

## A wrong guess

That the watch which a forward begins lingers on a quiet node, whose sweeps are 15 s apart. Sweeping twice a second changed nothing.
