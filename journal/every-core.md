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

The last two rows do not show what several nodes can take. Those runs of `capacity` lasted about 15 s. A leader stays for 5 to 10 s before it may be shed,
a node sheds at most 128 a second, and followers change only after 30 s. So we think that most of the work stayed on each host's first node, but we did not trace it.

## The options

| | verdict |
|---|---|
| A second thread for the connections, under load | It would give the third row with no flag, and change nothing that an operator or a peer sees. The node's thread stays the limit. Not shipped: see below. |
| A whole node for each core, in one process | The only one that might reach the target and leaves the proofs alone. Not shipped: see below. |
| Several shards under one `Cluster` | Reopens the restart rule, which needs news of runs to be taken in before any vote counts. The simulator would have to interleave threads. |
| A fixed number of lanes, each a cluster of its own, chosen by a partition's hash | Every host pays for every lane's heartbeats and thin batches at any load, and stored partitions would have to change lanes. |

## A second thread under load

`7cb2c57b` moves the connections to a second thread while the node's runs over 70% of the time, hardly waits for a core, and takes 15,000 requests and messages a second.
`d4d416bb` adds switches to turn that off, and to drop naps while they are apart. These are three runs each of that one build, in turn, on the quiet machine. `capacity` had its disks in memory, and steps of 3 s.

| | one thread | the second under load | that, with no naps |
|---|---|---|---|
| `capacity`, thousands sustained | 61, 83, 61 | **124, 124, 138** | 112, 152, 101 |
| p50 at 101,000, ms | 8.6, 9.0, 10.0 | 7.9, 8.0, 7.5 | 6.3, 6.2, 6.4 |
| p99 there | 15.5, 15.9, 17.4 | 10.4, 11.1, 10.5 | 8.8, 8.4, 9.3 |
| p99 at 152,000 | 348, 168, 70 | 18, 19, 21 | 115, 14, 342 |
| CPU a write at 45,000; at 101,000, µs | 62; 31 | 99; 43 | 124; 58 |
| on two cores, one run: thousands sustained | 92 | 74 | |
| `peak`, 15 s: p99 | 19.6, 16.9, 12.9 | 15.6, **471**, 16.8 | |
| nodes of its 54 that had two threads | 0 | 4 to 6 | |

In another call, `22d05d7f` sustained 91,000 and 75,000 with its defaults, and 152,000 with `--io-threads 1`.

- **The switch fires from real load, but too early.** It had fired at 45,000 a second, where one thread has a p99 of 9 ms, and cost 60% more CPU there.
  We had guessed that naps hold a thread under 70% until it is nearly full, and that the city's threads wait too long for a core ever to qualify. Both guesses were wrong.
- **The 471 is not traced.** The shared disk [stalls like that](the-tail-at-peak.md) without the change too.
- **Two cores gain nothing.**
- **No naps** help below the knee, but cost a third more CPU and fell over at 152,000 in two runs of three. They also make `busy_us` read under half as much, and placement goes by that.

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

## How far the supervisor got

`135f7397` is a start on it, and is not in the product. An added node with both addresses of another at its site was a further core, which the first node's process started
in a folder of its own, with the same certificate. The listener passed each socket on by the peer's hello or an ALPN name. Keepers, registrars and `Fill` skipped cores, and no stored form changed.
One process test shed partitions to a core, killed a host under load and checked every write. It passed 6 of 6, in 23 s each. The design was never timed, or run in the simulator. It lacked:

- **Right answers.** The first node answered a call meant for a core that had not started yet, or from a client with no ALPN name.
- Shares of the memory budget, the connection limit and the disk's reserve: each core took the whole.
- A level to gate it, and anything that adds cores under load or makes them dormant. The operator added them.
- Renewal, gateways, metrics, `status` and the disk tools for cores, and the ALPN name in the Go, TypeScript and C# SDKs.
- Faster shedding. With four processes on a host, `stadium` still made 15,000 handoffs in 10 steady seconds.
