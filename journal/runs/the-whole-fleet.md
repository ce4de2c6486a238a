# The whole fleet, on separate machines

## The questions

1. Do 960 nodes meet `fleet`'s targets at 900,000 writes a second? At the city's 350 µs a write they need over 300 cores, so one machine cannot tell.
   Nor can it tell whether `fleet-on-one` collapses because of the cluster's size, or only because it is starved.
2. Do the promises hold when a machine really loses power, and when the network is really cut? The keepers, the seal and the log's new way of appending have met only imitations.
3. Added once the first had been answered, while its machines were at hand: can the same nodes carry that load with a partition for each of 6 million players?

A rehearsal with three full zones comes first. It should show how many machines keep the whole under half busy.

## The machines

They were virtual, with 8 AMD EPYC cores and 32 GB each, and 2 ms apart. Their traffic goes through tunnels that run on their own cores, and took 1.0 to 1.6 of them.
Each site was one part of the run. Sites that shared a machine were of different zones, so a group's members were always on separate machines.
The real network gave the 2 ms inside a zone. The 2 ms inside a site, and the delays between zones, were injected:

```sh
edgeward lab run scenarios/fleet.toml --hosts $HOSTS --index $I --seed $SEED --secrets secrets --out part \
  --set load.threads=1 --set network.zone_round_trip_ms=0 --set network.site_round_trip_ms=2
```

## The rehearsal, on `3b741f4a`

Three zones on 15 machines, at the fleet's load for each site. One run each, and neither had a violation.

| | two sites a machine | one |
|---|--:|--:|
| seed; seconds | 9301; 120 | 9302; 90 |
| nodes; writes a second | 120; 111,801 | 60; 56,206 |
| how busy the median machine was | 72%, from outside | about 50%, from inside |
| steal | 4.4% | 6.5% |
| `local` write p50 / p99, ms | 22 / 4,555 | 14 / 50 |
| requests that failed before any fault | 79,951 | 0 |
| handoffs before any fault; moves that the load asked for or caused | 32,856; 3,900 | 14,954; 1,450 |
| recovery from a site's loss / a zone's, p99 in ms | 1,188 / 1,688 | 469 / 983 |
| server CPU a write, µs | 391 | 482 |

So a site needs a machine to itself, and the fleet 240.

- The node that led the hot partition ran out of its one core in the first run. That site's requests waited for seconds, and tens of thousands failed.
- In the second, the sites with least steal had a p99 of 18 to 23 ms, and the busiest site 72.
- Half of the sites passed their leaders back and forth between their first two nodes.

## Real power cuts and cuts of the network, on `3b741f4a`

Nine nodes joined from nine machines, in three zones whose delays the network imposed. The audit ran on a tenth for 270 s, with seed 9303 and eleven features.
There were eight power cuts, each of which dropped what had not been synced: two of a node, three of a zone, and three of all nine machines.
One zone lost power while it was cut off, and one cut of all came 5 s after they had started again. A cut leaves a machine's boot ID and memory file system as they were, so we removed the seals after six, and kept them after two.
The network was cut four times: twice round a zone, once one way, and once through every zone.

**Nothing was lost, and no answer was wrong,** among 306,874 acknowledged writes. The cluster recovered unaided each time. The audit found 27 of the 28 promises that it tried kept.

The other is P31: three of 815,511 answers came 1.08 to 1.16 s after their timeouts. They were refusals on one stream, at one instant, while its room for calls was full.
We infer that they had waited in the tunnel behind one of the audit's floods, which share that stream. We did not trace it.

An earlier run of the same had at least one such answer. It was never judged, since the audit stopped for want of two nodes' private keys, which nodes that join keep to themselves. That is mended.

## The whole, on `31d240cc`

240 machines, seed 9304, with the scenario's own length, load and faults. See [the figures](earlier-figures.md#the-fleet) and [the report](results/fleet-on-31d240cc.json). **It passed every check, and met 4 of its 25 targets.**

- We guessed that a machine for each site would stay under half busy. From outside the median was at 74%, and at most 256 machines could be had. The nodes used 2.0 cores of each, and the load 0.4. The rest went to tunnels, the kernel and the hypervisor.
- Latency went with the machine. The sites' own p99s ran from 18 ms to 627, with a median of 42, and their steal from 0 to 48%. Even at the p50, 12 of a write's 16 ms were on links and in replication, where the network accounts for 4.
- Nodes took a peer for dead 709 times a minute before any fault, and 132 of the sites held elections then.
- Leaders were still balanced 184,000 times a minute, six times for each move of the players, and snapshots came to 169 MB/s. That was [traced later](../leaders-at-rest.md).
- Of the 180,538 requests that failed while the zone was dark, 177,490 were the busiest site's, which is in another zone and has the hot partition. Most failures in the run were `overloaded`.
- An election in the zone's outage touched 1.94 zones on average. The report does not give the most.

We traced none of these. The rate was not raised, since the p99 was already past 15 ms. The power cuts above were not repeated at this size.

### A partition for each player

The same machines, seed 9305, for 30 s, with `--set 'faults=[]' --set partitions.count=6000000 --set partitions.doomed=0 --set partitions.median_keys=2 --set partitions.big=0`.
No request failed. The median site created and filled its 25,000 partitions in 131 s, and the slowest in 245 s.

False alarms cost far more here, since each node leads more: 45,640 elections, and 199,000 repairs a minute, with no fault. A near move's p99 was 6 s.
