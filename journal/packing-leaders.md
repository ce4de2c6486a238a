# Packing a site's leaders

Its rule for relapses, and its rule for when leaders come back, are overturned by [Leaders that come to rest](leaders-at-rest.md).

## The problem

A site's leaders were spread over its nodes, so each node sent thin frames and synced few writes at a time. The city's 54 busy nodes drove
[their naps](batching-by-need.md) to the limit and queued for one disk, and `peak` had never met its write p99 of 15 ms. The same load on one node a site did.

## The choice

A site's leaders go to its first node for as long as that has room. They spread to the next node when it is *busy* or *crowded*, and come back when it
has room again. Followers come from the leader's [copyset](teams.md) as before, so no two replicas share a site.

Our first patch counted requests: 15,000 a second to a node. That is a guess at one machine's speed and one size of write, so we looked for something to measure.

| signal | verdict |
|---|---|
| the share of time for which the thread runs | Naps hold it at 60% over a wide range. Five packed nodes of one run were all at 59 to 61%, with naps from 290 to 950 µs. |
| the length of the naps | It also grows while a node waits for a core. The idle nodes of that run napped for over 900 µs. |
| **the running share times the CPU time of a turn** | Kept. It is how long an input waits for the thread's other work. It was 12 to 15 µs on the idle nodes, 210 to 370 on the packed ones, and 550 on the one with the hot partition. |

A node is busy at 700 µs, which is past the limit of its naps. It is crowded if it leads over 2,304 partitions, which bounds a failover, or if its cache
is full, so that a site's data is not left on one disk. The first of those two is still a count.

## What it gave

These are runs of `peak` for 12 s on a 32-core virtual machine. Cells are the p50 / p99 of `local` writes in ms, server CPU for a write in µs, and in brackets the percentage of the cores' time that
the hypervisor took. **That share moves the p99 more than anything that we changed**, so compare only within a row. Each variant is a setting of one experimental build. "Spread" deals a site's
partitions out among its nodes, and the [floor](batching-by-need.md) leads from one node a site.

| sitting | floor | spread | packed, naps to 1 ms | packed, naps to 0.5 ms |
|---|---|---|---|---|
| first | | 12.7 / 18.6; 379 (1.3) | 8.7 / 12.7; 315 (0.4) | 8.3 / 10.8; 322 (0.1) |
| second | 5.8 / 8.5; 216 | | 11.6 / 19.2; 309 (9.3) | 11.1 / 19.5; 319 (8.9) |
| second | 5.5 / 7.3; 222 | | | 9.8 / 15.2; 321 (4.6) |
| third | 5.8 / 9.1; 222 | 14.9 / 29.4; 411 (1.6) | 10.4 / 16.2; 318 (2.8) | 10.7 / 20.2; 318 (6.7) |
| third | 6.1 / 10.6; 222 | 22.8 / 80.9; 397 (8.3) | 14.8 / 31.6; 314 (7.8) | 12.2 / 27.9; 332 (5.4) |
| third | 5.5 / 7.3; 226 | 14.1 / 24.3; 412 (1.1) | 9.5 / 15.2; 307 (1.2) | 8.7 / 12.0; 320 (0.2) |

Packing won every comparison. At the p50 of the first row, the wait for syncs fell from 4.1 to 1.6 ms. With naps of 1 ms the busiest node also passed 700 µs in the third sitting, and shed 1,400 to 6,900
leaders a minute. So the longest nap is now 0.5 ms, at up to 6% more CPU.

The limit on leaders was 4,096 in those runs. A fourth sitting, on later code and with naps to 0.5 ms, compared two lower ones, since 1,536 [shortens a failover](cohorts.md#choices). The busiest site has about 1,680 partitions, and the others about 1,200.

| floor | 1,536, which splits most sites | **2,304** |
|---|---|---|
| 6.0 / 10.5; 218 | 12.3 / 23.2; 350 (6.0) | 9.7 / 15.8; 336 (1.1) |
| 5.6 / 7.9; 229 | 9.7 / 15.9; 358 (0.2) | 9.2 / 12.9; 335 (0.2) |
| 5.5 / 7.4; 227 | 13.3 / 24.7; 339 (9.6) | 11.8 / 25.0; 320 (8.3) |

## What it costs

A lost node takes three times as many leaders with it. In the third sitting, `recovery_p99_ms` over runs of 16 s was as follows, against a target of 200.

| | spread | packed |
|---|---|---|
| `node-loss` | 360, 326 | 334, 420, 528 |
| `site-loss` | 487 | 340, 404 |

Faults that chose a node at random now often struck an idle one: 10 of the 36 in one run of `chaos` hit under ten leaders, against 2 before. `chaos` now strikes a site's first node.

## Relapses

On [separate machines](runs/the-whole-fleet.md), half of the sites passed their leaders back and forth, at 15,000 handoffs a minute among 15 sites. We had trusted the gap between 525 and 700 µs to prevent that.
But near a thread's limit that gap is about a tenth of its load, and a virtual machine's speed varies by more.

A model of two nodes, with 1,700 partitions and a thread whose speed drifts by a fifth, gave these handoffs a minute, and this mean wait in µs:

| the site's work, as a share of one thread | 0.55 | 0.7 | 0.9 |
|---|---|---|---|
| as it was | 1,382; 467 | 2,601; 576 | 2,414; 701 |
| packing by the square roots of the loads, which add up better | 924; 415 | 1,273; 454 | 1,054; 597 |
| **after each relapse, a node waits four times as long to claim room** | 362; 290 | 485; 311 | 361; 505 |

We kept the last. It also changes nothing for a node that was busy only once, as while a city is filled.

**The model promised too much.** With this change the whole fleet still balanced 770 leaders a minute for each site, against 1,000 in the rehearsal. Those runs differ in machines and length, so its own gain is not known.
Three minutes are also too few for the wait to reach its longest.

## What is still missed

The write p99 is under 15 ms only while the hypervisor takes under about 1%. The p50 of 7.5 ms, the read p99 of 8 ms and the 250 µs were met in no run, and no run lasted the 60 s that the target asks for.

We expected three nodes a site to do as well as one, which gave 7.7 / 10.4 and 259 µs in the first sitting. But each of the 36 idle nodes ran for 6 to 9% of the time, and the system calls of one were nearly all for heartbeats.
So the directory now begins on each site's first node, and spare nodes monitor each other only at the slow pace. We did not measure either change by itself, and the CPU in the tables did not fall with them.

## Arrivals go to the first node until it is busy

In `rush-hour`, spare nodes made 2,960 appends a second, against about 200 in `peak`. A move passed over a site's first node once that lacked room, at 525 µs, and such a node claims room again only after minutes.
That margin is there so that balancing does not send leaders back and forth. A partition that comes to the site must move anyway, so it now goes to the first node until that is busy, at 700 µs.

A probe of this rule made a third fewer spare appends. Together with one other switch it took the write p99 from 37.6 to 30.1 ms, in one run each. 
The probe also filled a node until it was crowded. We kept the margin for that, since a count that overshoots makes the node shed half of its leaders.

**That rule made a site restless once it had split.** Arrivals filled the first node to the very wait at which it sheds. So it now holds only while the next node leads at most 32.
A script with [the model of three nodes](leaders-at-rest.md#the-options), and 18 of the 1,000 leaders replaced each second, gave these handoffs a minute for balance, and this mean wait in µs, over four seeds:

| the site's work | 0.7 | 0.85 | 1 | 1.3 | 2 | 3 |
|---|---|---|---|---|---|---|
| arrivals need room, as in `871cc16f` | 0; 287 | 4; 275 | 14; 303 | 49; 320 | 119; 481 | 46; 837 |
| they come until the node is busy | 28; 414 | 121; 413 | 181; 415 | 227; 450 | 285; 475 | 60; 827 |
| **until it is busy, if the next is spare** | 12; 321 | 5; 278 | 14; 303 | 51; 319 | 112; 483 | 46; 837 |

### What builds up in rush hour

Five runs of 60 s, in a plain build on 32 cores, logged each handoff and each node's load. The hypervisor took 46, 12, 17, 2 and 21% of the cores, so only the fourth says anything of latency.
It had probes that raised the limits on waits and on leaders. No node came near the usual limit on waits.

- In that run nothing built up. No node shed, no spare held a replica, and the write p99 of each tenth was 23, 32, 22, 16, 20, 19, 17, 18, 17 and 17 ms. For the whole run it was 22.9, which misses the target.
- The busiest first nodes waited 500 to 545 µs, and shed at 700. They passed that in each run with the usual limit. We take stolen time for the cause, since those runs had the most.
- The rest follows from a spare that leads. After 30 s its partitions join its copyset, which wakes spares at other sites and in other zones. In the second run, 1,000 leaders were on spares after the set-up, whose nodes had been slow.
  From 20 to 40 s, 680 changed their followers, and the spares' replicas doubled. That is the wave which shorter runs never see.

We left the limit of 700 µs alone, since a starved host cannot show what it should be.
