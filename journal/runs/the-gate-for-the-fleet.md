# The gate for the whole fleet, which was not met

## The questions

The whole fleet is to run only once a small cluster on the same kind of machine shows no failed request and no needless election. [The last one](a-disk-for-each-site.md) held 625 elections in one second.

1. What pauses do these machines have, and which of them raise alarms? One machine cannot tell, since its nodes all pause together and it has no tunnels. We log each core's late wake-ups beside the nodes' alarms.
2. The gate: do `peak` and `rush-hour`, 60 s each, then pass with no failed request and no election, and `zone-loss` with no failed request outside the dark zone? It is run again only after a change to the code, and every run is listed here.

Twelve machines answer both, as before. These were each added before its run:

3. `disrepair` misses its p99 in the city, [mostly by the disk that 54 nodes share](disrepair.md). What is left of that with a disk for each site? It runs on the gate's machines.
4. Does the mended window keep a busy site's rate while its nodes are stopped at random? Our one machine was too crowded to tell, so the gate's machines compare the two builds first.
5. Does `fleet-on-one` reach its end on 32 cores that run nothing else, and where does its set-up spend the time? Ours are shared, so it gets one machine of that size.
6. Zones of three sites leave a partition nowhere to go when two machines are starved. Do three zones of the fleet's shape and load, with ten sites each, fail requests too? That takes 30 machines, and is not the gate.
7. That run's build has a change that was dropped, and lacks the others of that day. What does `9cfed9b8` give there? Its run goes in the docs, whether better or worse.

## The gate

**It was not met, so the whole fleet did not run.** The machines and commands were [as before](a-disk-for-each-site.md#the-machines-and-the-method), with 20,000 moves a minute in `rush-hour` and `disrepair`, and 13,333 doomed partitions.
But the hypervisor took far more: in each set of twelve, one to three machines lost 35 to 62% of their time. No run had a violation.

| build | run, seed | steal, % | failed requests | elections with no fault | `local` write p50 / p99, ms | bare write on the median machine |
|---|---|--:|--:|--:|---|---|
| `cdc00dce` | `rush-hour`, 9501 | 15 | 0 | **911** | 11.2 / 1,810 | 3.6 / 12.2 |
| | 45,000 writes a second with resting links, 9502 | 21 | 0 | **269** | 14.2 / 72 | 4.0 / 25.9 |
| that, and time to step aside; other machines | `peak`, 9511 | 13 | **4,817** | 0 | 9.7 / 3,785 | 2.7 / 6.9 |
| | `rush-hour`, 9512 | 13 | **5,957** | **24** | 9.7 / 4,260 | 2.3 / 6.8 |
| | `zone-loss`, 9513 | 13 | **752,497** elsewhere | not told apart | 9.0 / 741 | 2.6 / 7.0 |
| `daf96151`, with both mends and the dropped window; other machines | `peak`, 9521 | 24 | 0 | 0 | 12.1 / 90 | 4.0 / 20.8 |
| | `rush-hour`, 9522 | | **its set-up failed** | | | |

- **The elections were no false alarms.** In the first two runs no peer was given up under load, and no core woke over 56 ms late. Followers deposed slow nodes that were still handing off. [That is mended](../leaders-follow-health.md#time-to-step-aside).
- **The failed requests are not mended.** They were all in one zone. Its busiest site had the hot partition and 50 to 56% steal, and a second of its three machines had 34 to 43%. The other nine sites failed none. After the zone's loss, recovery had a p99 of 1,319 ms.
- The last `peak` passed with its hot partition on a quiet machine, and so says nothing about that. We did not run again for a luckier set.
- The set-up failed because a site stayed slow for all of its 90 s, and so refused to have a partition moved home. The lab ends a run for that. Among 240 such machines it is likely, so the lab should first learn to begin without that site's leaders.

## A wider window, which gained nothing

The failing site's nodes used under one core, and its calls waited in the client. So we guessed that [the window](../a-slow-disk-is-no-queue.md) had shut for a hypervisor's late wake-ups, which fewer calls do not shorten.
`daf96151` counts only a thread's longest turn as its delay, while it runs under 60% of the time.

In the simulator, with wake-ups up to 100 ms late, nothing failed with it or without. Each of twelve machines then ran both builds for 15 s: three nodes took 11,000 writes a second, and were stopped at random for up to 30 or 60 ms, half of the time (`x/stop-at-random.py` in `adc4b90e`).
The new build had the better p99 on four machines and the worse on seven, and on one both failed over 130,000 requests. The worst runs went with long turns, whichever the build.
So we now think that such a thread is simply short of CPU, and that steal hides it from the kernel's account. The change was dropped.

## `disrepair`

It ran on the second set, with seed 9514. In the three zones with quiet machines, a site's worst degraded phase had a p99 of 11 to 32 ms, against 274 for the city on one disk. Three of the nine sites met the 15, and one request failed.
The starved zone failed 132,690. `upgrade` was to run on the third set, and did not, since the failed set-up left the other machines waiting.

## `fleet-on-one`

The machine lost 46 to 68% of its time, so this is not answered. It founded 960 nodes in 73 s, and we stopped it while it created partitions.
Spare nodes then took 11 cores and the hubs 5. By reading, an SDK spreads its calls over a site's nodes until an answer names the leader, and a lab client sends 1,024 creations before that.
`adc4b90e` sends the first alone. It has been neither built nor measured.

## Three full zones

`fleet` ran for its whole 360 s on two sets of 30 machines: `daf96151` with seed 9541, and `9cfed9b8` with 9551. Each passed every check, of 80 million operations. The first had a write p50 and p99 of 9.9 and 51 ms, with 8% stolen. [The second's figures](../../docs/running/scale.md#what-has-run) and [report](../../docs/results/three-zones.json) are in the docs.
The second set was far quieter, so the two do not compare the builds.

```sh
edgeward lab run scenarios/fleet.toml --hosts $HOSTS --index $I --seed 9541 --secrets secrets --out part \
  --set cluster.zones=3 --set partitions.count=50000 --set partitions.big=1 --set load.writes_per_s=112500 --set moves.per_min=3750 \
  --set network.zone_round_trip_ms=0 --set network.site_round_trip_ms=2 --set load.threads=1
```

- **Neither failed a request before the faults.** That does not show that ten sites cure the gate's failures, since no machine lost over 31% of its time. Nor did `full-zones`' failures in its first 15 s recur.
- The first gave up a peer 52 times a minute, and held 17 elections, all in one second. The second gave up one, and held none.
- **Near moves had a p99 of 4.4 s in the first,** against 0.4 in the whole fleet. We think that those were moves to slow sites, which now wait instead of landing there. That would be the price of the second mend.
- The same load took 30 cores and then 44 in the first, amid 13,000 repairs a minute, and 32 and then 36 in the second. We think that replacing slow followers scatters groups over spare nodes. It is not traced.
- **Both failed requests elsewhere,** 221 and 128, all for four and two `local` partitions of live zones. One in each failed for as long as the other zone was dark. That is [the known issue](../granted-snapshots.md#what-is-left), and it is still not traced. None of the second run's had been moved between zones.
- The repair did not end. Two zones cannot replace a `regional` partition's third group.

The second run would have been close to the gate, but for those 128. The gate's own failures are unmended, and what machines a run gets is luck.
