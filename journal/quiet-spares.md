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

## The slow watch

`6a6e00ac` never watched a spare node closely, and failed `nodes_whose_disks_all_stall_by_turns_stop_stepping_aside`. A node asks its closely watched neighbours whether its stall is shared, and too few were left.
`0aa2eaa5` watches them closely while a node of the zone is down or slow, or stalls often. It passes that story, the other 29 of overload, and the 711 other tests of the simulator that we ran. It is now shipped.
Six runs of the city with it took 270 to 276 µs a write, of which the spare nodes had 17 to 27. The best run without it took 296, in another sitting. We did not time a node's loss with the shipped form.

We expected a slow watch to delay recovery, since spare nodes would learn of a death by a warning. It did not. These are alternating runs of 9 s on three zones, with the watch always slow. Cells are `recovery_p99_ms`.

| | close watch | slow watch |
|---|---|---|
| `node-loss` | 356, 397, 348 | 319, 330, 301 |
| `site-loss` | 315, 291, 307 | 311, 299, 303 |

Two earlier pairs in the city had `node-loss` 40 ms slower with the SDK's change, the slow watch, the beat and io_uring together. So the slow watch is not the cause. We did not time the others alone.

## Leaders that begin on a spare

In about half of the city's runs, up to two sites' leaders are moved for balance from about second 26. Those runs cost 20 to 50 µs more a write. In several of them a node had been found slow during the set-up's bulk load, and recovered as the load began.
We infer that its leaders sat on a spare until its slow start had ended. Seven set-ups in a row with the slow watch had no such verdict, so we thought it mended. Five of the next eight runs had the wave again.
Smaller cities did not show it, so we do not know whether that node's thread or its disk is late.

## A wrong guess

That the watch which a forward begins lingers on a quiet node, whose sweeps are 15 s apart. Sweeping twice a second changed nothing.
