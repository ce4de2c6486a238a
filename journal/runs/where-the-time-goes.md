# Where the time goes

## The questions

1. How long does a write take in the whole fleet, beside a bare write on the same machines, and what does it wait for? 960 nodes at this load need over 300 cores, so one machine cannot tell.
2. Twelve machines come first. Does the mended lab finish beside starved machines, and where does a write's time go with a machine for each site?
3. What does each later change gain on separate machines, in turn with the code before it? See [the pairs](pairs-on-twelve-machines.md).

## The method

Each site had a virtual machine of 8 AMD EPYC cores, for its nodes, its load and [`scripts/bare-write`](../../scripts/bare-write) with two others of its zone.
Their processors differ by up to a factor of two, and their traffic goes through tunnels on their own cores. [`scripts/where-time-goes`](../../scripts/where-time-goes) makes the tables from the machines' reports.

```sh
edgeward lab run scenarios/fleet.toml --hosts $HOSTS --index $I --seed 9610 --secrets secrets --out part --duration 240s \
  --set network.zone_round_trip_ms=0 --set network.site_round_trip_ms=2
```

The scenario's 360 s were cut to 240, for the machines' cost. So the zone was dark for 48 s, and `repair_s` could not show a repair of 48 to 60.

**The limit** is a bare write, and the client's 2 ms. A bare write is one machine's sync beside a round trip and a sync on the quicker of two others, during the same run.

## The whole fleet on `09236fb0`

240 machines, 960 nodes, 900,000 writes a second and as many reads. [One run](results/fleet-on-09236fb0.json), in which the hypervisor took 10.7%. The nodes were a plain release build, and the lab was `015fc265` without link-time optimisation.
It ran **at level 1,** as did the twelve machines below: `lab secrets` drew no founding, which we learnt afterwards. So it lacked what later levels add, such as the quicker detection of failures.
**Nothing was lost and no answer was wrong,** in 448 million operations. **One check failed:** a request got no answer in 5 s, at a machine whose bare write had a p99 of 1.5 s. It met 3 of its 25 targets.

| a `local` write, ms | took | the limit, on the median machine | times the limit |
|---|--:|--:|--:|
| typical | 17.3 | 8.7 | 2.0 |
| the slowest 1%, at the median site | 50 | 29 | 1.7 |
| the slowest 1%, of all | **200** | | |

That limit is itself raised by the product. With twelve machines the bare write takes 2.4 to 4 ms, and here 6.7, since the nodes send twice the packets through the same tunnels. Against 4.5 ms, the typical write takes 3.8 times the limit.

| each phase, by machine | half | 90% | the last |
|---|--:|--:|--:|
| nodes ready, s | 1.5 | 2 | 2.9 |
| partitions created and filled, s | 9.4 | 11.8 | 17.4 |
| rush hour: write p50, ms | 16.9 | 27.3 | 86 |
| its p99 | 50 | 244 | 4,424 |
| the part of a write that passed in the lab, p99 | 3.2 | 12.5 | 358 |
| a bare write's p99 | 27 | 87 | 1,494 |
| a near move's p99 | 188 | 4,260 | failed |
| recovery from a site's loss, p99 | 1,090 | 2,392 | 2,392 |
| from a zone's | 1,499 | 1,942 | 2,040 |
| its bystanders' worst p99 | 60 | 254 | failed |
| recovery as the zone returns, p99 | 6,717 | 7,111 | 7,242 |
| requests that failed elsewhere, of 673,835 | 6 | 18 | 507,383 |
| everything read back, s | 0.7 | 1.4 | 9.1 |
| stolen in rush hour; in the worst later phase, % | 7; 7 | 23; 31 | 62; 63 |

| the quickest 90% of machines, % of their cores | nodes | lab | sending: tunnels and kernel | stolen | idle, waiting for the disk | idle |
|---|--:|--:|--:|--:|--:|--:|
| rush hour | 23 | 6 | 21 | 9 | 2 | 39 |
| the zone is dark | 27 | 6 | 20 | 6 | 1 | 41 |

The third column is all that is neither nodes nor lab. It includes the bare write and its observers, at 1.5%. The median disk was busy 51% of the time, with 6,200 writes and 2,250 flushes a second.

| what a write waited for, mean ms | the client's link | credit (`retry`) | sync | replication | turn and reply | lab | other |
|---|--:|--:|--:|--:|--:|--:|--:|
| typical, at the quickest 90% of sites | 4.4 | 0 | 2.7 | 8.2 | 1.3 | 0.6 | 0 |
| their slowest 1% | 12.9 | 3.7 | 5.3 | 29.2 | 5.5 | 2.1 | 1.2 |
| the slowest 1% at the other sites | 109 | **919** | 5.7 | 46.7 | 10.4 | 18.3 | 51.5 |

| stolen, % | machines | the median site's p50 / p99 | its bare write |
|---|--:|--:|--:|
| under 2 | 20 | 13.9 / 32 | 5.7 / 23 |
| 2 to 5 | 66 | 14.4 / 38 | 5.1 / 21 |
| 5 to 15 | 96 | 16.5 / 50 | 6.6 / 27 |
| 15 to 30 | 45 | 22.5 / 119 | 9.0 / 53 |
| over 30 | 13 | 39 / 561 | 13.5 / 253 |

### Why the last were last

1. **More work, and then waiting for credit.** 506,865 of the failures were the hot partition's, refused as `overloaded` for 100 s, even while its client's machine lost no time.
2. **Slower machines, and then the same.** Ten of the twelve last sites lost 16 to 62% of their time. At all twelve, `retry` was the longest stage of the p99. The lab itself was late at 15 sites, by far less.
3. **Leaders never came to rest.** There were 257,000 handoffs a minute for 30,000 moves, 105 MB/s of snapshots, and 2,869 elections with no fault. Nodes stopped being slow 1,166 times, and every node of the fleet logged each verdict.
   The nodes went from 381 cores to 462 in two minutes. We infer that this scatters groups: a write took 485 µs and 3.2 frames, and a machine sent 16,700 packets a second.
4. **A fault.** The zone's return took 6.9 s at the p99, against 0.6 on twelve machines. Its elections came 3 to 6 s late, and each of its sites failed about 4,000 requests.
   In the first 2 s its 40 nodes got 12,000 peers back and gave 1,800 up again, at three cores a machine. Each machine then won about 500 elections a second.

## Twelve machines, on the same code

Four zones of three sites, with [the earlier settings](a-disk-for-each-site.md#the-machines-and-the-method) but for `load.threads`. One run each, with seeds 9601 to 9605. Steal reached 44 to 58% on some machine in each.

| times the customer's load | ×1 | ×6 | ×10 | ×1, a zone is lost | ×3, a zone is lost |
|---|--:|--:|--:|--:|--:|
| stolen, % | 24 | 24 | 25 | 17 | 13 |
| writes served a second | 33,366 | 163,868 | 217,541 | 32,534 | 99,897 |
| write p50 / p99, ms | 13.9 / 1,122 | 140 / failed | 2,507 / failed | 12.8 / 4,162 | 11.7 / 303 |
| `retry` in that p99 | 1,086 | | | 4,079 | 172 |
| sites where the lab was late | 2 | 5 | 8 | 1 | 3 |
| recovery's p99 | | | | 1,278 | 1,106 |
| failed elsewhere | 0 | | | 12,047 | 204,318 |

At ×6 and ×10 the machines were too starved for the lab, so those are not the product's limit. Both failed the check that every request is answered in 5 s, 28 and 169 times. None lost a write or answered wrongly.

## The whole fleet again, on `0cb37072`

This is after the work on the window, on slow nodes, on snapshots and on a lost zone. [One run](../../docs/results/fleet.json), with seed 9720, of a plain release build at level 5, on other machines. The hypervisor took 14.5%.
**It passed every check,** of 449 million operations, and met 3 of its 25 targets. The two runs differ in code, level, machines and the lab's build, so no difference between them is one change's gain.

| a `local` write, ms | took | before | the limit, on the median machine | times the limit |
|---|--:|--:|--:|--:|
| typical | 15.8 | 17.3 | 8.3 | 1.9 |
| the slowest 1%, at the median site | 51 | 50 | 28 | 1.8 |
| the slowest 1%, of all | **111** | 200 | | |
| the site furthest from its own limit, at the p99 | | | | 3.9, and 25 before |

178 of the 240 sites were within twice their own limit at the p99, against 171. None was under 15 ms, and the best bare write had a p99 of 9.3. The limit is again raised by the product's own packets.

| each phase, by machine | half | 90% | the last |
|---|--:|--:|--:|
| nodes ready, s | 1.7 | 2.3 | 5.2 |
| partitions created and filled, s | 11.4 | 15.2 | 37.4 |
| rush hour: write p50, ms | 15.3 | 25.9 | 71 |
| its p99 | 51 | 162 | 1,090 |
| the part of a write that passed in the lab, p99 | 4 | 13.9 | 52 |
| a bare write's p99 | 26 | 114 | 928 |
| a near move's p99 | 175 | 4,882 | 27,656 |
| recovery from a site's loss, p99 | 324 | 412 | 412 |
| from a zone's | 1,491 | 3,342 | 3,506 |
| its bystanders' worst p99 | 71 | 287 | 3,555 |
| recovery as the zone returns, p99 | 6,029 | 6,226 | 6,455 |
| requests that failed elsewhere, of 19,808 | 1 | 3 | 3,542 |
| everything read back, s | 0.8 | 1.4 | 12.3 |
| stolen in rush hour; in the worst later phase, % | 12; 17 | 30; 44 | 59; 66 |

| the quickest 90% of machines, % of their cores | nodes | lab | sending: tunnels and kernel | stolen | idle, waiting for the disk | idle |
|---|--:|--:|--:|--:|--:|--:|
| rush hour | 24 | 4 | 21 | 12 | 1 | 38 |
| the zone is dark | 26 | 4 | 19 | 11 | 1 | 40 |

| what a write waited for, mean ms | the client's link | credit (`retry`) | sync | replication | turn and reply | lab | other |
|---|--:|--:|--:|--:|--:|--:|--:|
| typical, at the quickest 90% of sites | 4.7 | 0 | 2.4 | 7.4 | 1.0 | 0.5 | 0 |
| their slowest 1% | 20.6 | 0.3 | 5.8 | 22.9 | 4.2 | 2.3 | 1.9 |
| the slowest 1% at the other sites | **201** | 113 | 8.2 | 38.6 | 4.9 | 15 | 11.5 |

**The last were now last for their machines.** All twelve last sites lost 16 to 59% of their time, and their p99s were 1.2 to 3.2 times their bare writes'. The lab was late at 16 sites.
No request failed before the faults, against 6,877, and the busiest site was not among the last.

### What got worse

| | before | now |
|---|--:|--:|
| handoffs a minute with no fault, for 30,000 moves | 257,000 | **738,000** |
| of them balanced; followed | 79,000; 47,000 | 405,000; 253,000 |
| snapshots, MB/s | 105 | 244 |
| elections with no fault | 2,869 | 8,468 |
| frames a write; packets a second from the median machine | 3.2; 16,700 | 4.6; 26,200 |
| recovery from a zone's loss, p50 / p99 in ms | 721 / 1,696 | 733 / 3,195 |
| moves that failed | 1,174 | 3,362 |

### What stands in the way

1. **Leaders that never rest.** We infer that they leave a machine as it wakes late, and are drawn back as that passes, since steal moves from one machine to another within a minute. It is not traced.
   At the median site 7.4 of 15.3 ms are replication, and a bare round trip takes 6.7 ms here against 2 to 3 on twelve machines. So fewer packets are the lever for the typical write, and that takes leaders and followers that stay together.
2. **The clients' own machines.** A site's load shares its machine, so moving its leaders cannot help it. `link` is now 61 of the fleet's 111 ms.
3. **A zone's return** still takes 6 s, and 98% of the failures were at its ten sites then. Twelve machines do not show it.
4. **A zone's loss** is no quicker in the fleet, although it is [on twelve machines](pairs-on-twelve-machines.md#all-of-it-beside-the-last-release). We have not traced that. The repair had about 150 of 34,000 partitions left in its last 6 s.
