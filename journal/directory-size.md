# A directory that grows with the cluster

**Problem.** Two costs grew in step with the cluster. The directory had 64 partitions whatever its size. And a partition that was
created, or changed zones, told a registrar in every zone, so each node's share of that news grew with the zones.

**What was done.** The directory gets a partition for every eight founding nodes, and at least 64. A partition tells only the 24 nearest
zones, and the others ask the directory. Neither changes anything in a cluster of up to 512 nodes and 25 zones.

| simulated, in zones of 40 nodes | 480 nodes | 960 | 2,400 | 5,000 |
|---|---|---|---|---|
| requests a second at a directory partition, before | 7.5 | 12 | 22 | 40 |
| after | 7.5 | 7.7 | 17 | 20 |
| directory requests that a node sends, before | 1.0 | 0.8 | 0.6 | 0.5 |
| after | 1.0 | 1.0 | 2.1 | 2.5 |
| MB a node, before | 2.2 | 2.7 | 4.5 | 7.9 |
| after | 2.0 | 2.4 | 3.2 | 4.8 |

The two pull against each other: telling fewer zones makes a node ask five times as often. But it can ask no more than once for each
visitor, so the load levels off. The price is a round trip to the directory for a visitor from beyond the 24th zone. The memory rows
also hold the gain from [exits](gateways.md#exits).

**What it turned up.** To find one directory partition's first members, a node worked out those of all of them, each time by a pass
over all nodes for each zone. That was harmless with 64 partitions, and would not have been with 625.

**Not built: splitting the directory later.** A cluster that is founded small and grows tenfold keeps its 64, unless its first
topology file sets `directory_partitions`.
