# A disk and cores for each site

## The questions

In the city, 54 nodes share one disk and 32 cores. Its slowest writes wait for syncs, and after a zone's loss every bystander waits behind the repair's. One machine cannot say how much of that is the sharing.

1. What do a write and a zone's loss cost when each site has its own machine, beside a bare round trip and sync on the same machines at the same time?
2. Do the log's new appends keep every confirmed write when a machine really loses power?
3. What do `capacity` and `stadium` give with a disk for each node?

The smallest cluster for the first has four zones of three sites: one to lose, two for the `regional` partitions to go on in, and one of bystanders. That is twelve machines, which also do for the others.

## The machines and the method

They were virtual, with 8 AMD EPYC cores each, about 2 ms apart through tunnels that use their own cores. Their processors differ by up to a factor of two, and steal ran from 0 to 22%.
From outside, the median machine was 52% busy in rush hour, and the busiest 68%. Each ran one site: three nodes, its load, and [`scripts/bare-write`](../../scripts/bare-write) with the other two of its zone.
The build was `700f5971`, without link-time optimisation. Each site had the city's load, and the 2 ms between a client and its site were injected. One run each.

```sh
edgeward lab run scenarios/peak.toml --hosts $HOSTS --index $I --seed 9401 --secrets secrets --out part \
  --set cluster.zones=4 --set partitions.count=15000 --set partitions.big=2 --set load.writes_per_s=33333 --set moves.per_min=1133 \
  --set network.zone_round_trip_ms=0 --set network.site_round_trip_ms=2 --set load.threads=1
```

## A write, and a zone's loss

A *bare* write is one machine's sync beside a round trip and a sync on the quicker of two others. The client's 2 ms come on top. No run had a violation.

| | `peak` | `rush-hour` | `zone-loss`, before the loss |
|---|--:|--:|--:|
| `local` write p50 / p99, ms | 7.9 / 21.6 | 9.6 / 26.2 | 9.7 / 26.0 |
| bare write on the median machine, p50 / p99 | 2.4 / 5.9 | 2.4 / 6.1 | 2.5 / 10.9 |
| its p99 on the best and the worst machine | 3.0, 18.8 | 4.4, 62.6 | 4.4, 53.5 |
| the best site's p50 / p99 | 6.4 / 9.3 | 7.8 / 13.4 | 5.8 / 9.7 |
| CPU a write, µs | 337 | 424 | 379 |
| elections with no fault | 0 | 625 | 108, the tail of those for the nodes that start dead |

- A site's p99 follows its machine's bare p99, at about twice that and the client's hop.
- One far move of the hot partition took 2 s, with a snapshot of 12 MB. Its writes crossed zones meanwhile, and gave that site a p99 of 147 ms.
- The 625 elections came in one second. One machine's bare write took 120 ms in that run.
- After the zone's loss **no request failed elsewhere,** and recovery had a p99 of 1,073 ms. That is as in the city, so the shared disk is not what makes it slow.
- Bystanders had a p99 of 762 ms 6 s after the loss, at the busiest site alone, while the nodes saved 669 MB in a second. The longest sync then took 33 ms. They had 602 ms as the zone returned.
- The repair had 3,080 of 23,700 partitions left after 65 s, although copying had fallen to under 25 MB/s.

## Capacity

`capacity` climbs only on one machine, so we ran its load at fixed rates for 20 s, on three.

| writes a second | p50 / p99, ms | CPU a write, µs | steal |
|--:|--:|--:|--:|
| 50,000 | 8.7 / 18.6 | 86 | 5% |
| 100,000 | 14.4 / 71.7 | 56 | 10% |
| 150,000, of which 137,000 were done | 45 / 4,653 | 42 | 17% |

`stadium` collapsed as it does on one machine, with 4.7 million failed requests and 8,264 elections before its fault. **It failed one check:** a request got no answer in 5 s, although its node was in reach.

## Real power cuts

Fifteen nodes in three zones ran on nine machines of two cores. A tenth gave them the load of `chaos` for 210 s, with seed 9404.
There were eight cuts, which dropped what had not been synced: four of a zone, one of them while it was cut off, and four of all nine machines, one of them 8 s after they had started again. We removed the seals after six.

**Nothing was lost and no answer was wrong,** among 2,298,769 checked operations. The cluster recovered unaided each time. These cuts keep direct writes that were not synced, so they cannot show a missing flush of the device's own cache.
