# Using a host's cores

## The problem

A node has one thread for its partitions, sockets and TLS. `capacity` wants 600,000 writes a second from three hosts of four cores, with no tuning.
These are single runs of `96cca2fd` on a quiet machine of 32 AMD EPYC cores, with disks in memory and steps of 2 s.

| each host | sustained, p99 under 15 ms | the most | `stadium`: writes a second; p99 |
|---|---|---|---|
| one core | 41,000 | 162,000 | |
| four cores | 74,000 | 168,000 | 60,000; over 5 s |
| four cores, `--io-threads 1` | 135,000 | 189,000 | |
| four cores, three nodes | under 135,000 | 240,000 | |
| four cores, four nodes | under 135,000 | 270,000 | 101,000; 217 ms |

## The options

| | verdict |
|---|---|
| **A second thread for the connections, under load** | Built. It changes nothing that an operator or a peer sees. The node's thread stays the limit. |
| A whole node for each core, in one process | The only one that can reach the target and leaves the proofs alone. Not built: see below. |
| Several shards under one `Cluster` | Reopens the restart rule, which needs news of runs to be taken in before any vote counts. The simulator would have to interleave threads. |
| A fixed number of lanes, each a cluster of its own, chosen by a partition's hash | Every host pays for every lane's heartbeats and thin batches at any load, and stored partitions would have to change lanes. |

## What a node for each core needs

This comes from reading the code. A *further core* is a node that its host's first node adds to the catalog once its own thread is full.
The supervisor is the small part.

| | obstacle | design |
|---|---|---|
| numbers | Operators choose them, and tables are indexed by them. A low one can clash with the next topology file, and a high one makes every table long. | Reserve a high range, and map it to dense indexes. `Topology::amended` keeps those entries. |
| identity | A certificate, a state and an address belong to a node. | An entry names its first node, and takes all three from that. |
| peer port | | The hello already names its addressee before TLS, so the listener can pass the socket on. |
| client port | No new port may be needed, and a client does not say which node it wants. Surveys and restores must reach each one. | An extra ALPN name, in four SDKs. Browsers and proxies reach the first node, which forwards. Calls about one node name it in a header. |
| keepers, registrars, gateways | They are drawn from all nodes. A new core would change them under load, and a node whose keepers changed while it was down counts as old. | Draw them from first nodes only. |
| followers | `Fill` spreads replicas over added nodes, which breaks copysets and makes connections quadratic. | No `Fill` for cores. Core k of each host makes a copyset, so a zone's hosts start theirs together. |
| memory | Every limit is fixed from the budget when a run starts. | The cache's share must be able to change. |
| a quiet host | A removed number is never used again, so daily peaks would use them all up in weeks. An idle node costs heartbeats. | A dormant state: drained, surveyed as for a removal, and woken with a new incarnation. That needs a model check. |
| tools | `status`, metrics, `disk`, `vouch`, `can-stop` and `lost` speak of one node. | Each sums or repeats over the cores. `lost` may count them as one failure, as it may not for hosts, whose groups can be unmended. |
