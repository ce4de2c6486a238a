# Pairs on twelve machines

What do the changes for speed gain when each site has a machine? One machine cannot tell, since it has no tunnels, and all its nodes are starved together.

Three sets of twelve ran at once, [as for the table](where-the-time-goes.md#twelve-machines-on-the-same-code). Each set ran the builds in turn, in its own order and on its own seed. The builds lack link-time optimisation.
A machine's steal changes from one minute to the next, so it is given for each run.
Each cell has the three sets in order. The rows with p99s show how little three pairs prove here: one build's p99 differs threefold between runs. No run had a violation.

## A window that is kept for a stream's rate

The change became `04dc2cce`. The first three rows ran at level 1, by [the lab's mistake](where-the-time-goes.md#the-whole-fleet-on-09236fb0). The third set of the others ran out of time.

| | before | after |
|---|---|---|
| `peak` ×1: stolen at the busiest site, % | 11, 7, 32 | 18, 7, 18 |
| its write p99, ms | 18.6, 22.9, 54 | 31.6, 21.9, 71 |
| `zone-loss` ×3: failed elsewhere | 111,771; 177,949; 707,853 | 378,833; 378,135; 416,023 |
| the same at level 5, with 20 to 24% stolen | 442,469; 361,102 | 296,449; 252,738 |
| its recovery's p99, ms | 18,612; 7,832 | 2,441; 2,851 |
| and as the zone returns | 954; 1,212 | 3,047; 3,146 |

At ×1 no busiest site was starved enough to shut the window, so those pairs do not try the change. At ×3 the zone that takes over is out of CPU, with or without steal: its busiest node's thread ran all the time and waited for a core a third as long again.

## Leaders that leave a machine which wakes late

`peak` ×1 at level 5, for 35 s after a warm-up of 20. Two trial builds leave from about a third stolen, and from about a fifth.

| | before | from a third | from a fifth |
|---|---|---|---|
| stolen at the busiest site, % | 14, 3, 14 | 15, 5, 41 | 9, 4, 11 |
| and at worst | 32, 32, 42 | 37, 31, 41 | 39, 31, 57 |
| write p99, ms | 46, 37, 64 | 32, 45, 823 | 27, 27, 50 |
| a near move's p99 | 113, 80, 122 | 15,204; 942; 19,792 | 17,302; 57; 28,312 |
| elections with no fault | 0, 0, 0 | 0, 0, 0 | 380, 0, 545 |

A move to a slow site waits, and that is the price.

## Quicker elections after a zone's loss

`zone-loss` ×1 at level 5, for 30 s, with a trial build whose changes could be switched off. No request failed elsewhere.

| | off | on |
|---|---|---|
| stolen during the loss, % | 14, 13, 12 | 12, 10, 10 |
| recovery's p50, ms | 840, 684, 815 | 684, 647, 594 |
| its p99 | 1,122; 1,188; 1,352 | 1,065; 1,835; 1,081 |
| the bystanders' worst p99 | 175, 709, 385 | 77, 848, 213 |

In the run with 1,835, one of the three machines that took over lost 32% of its time.

## No waves, which is worse

A busy node's helpers ran for a third of a core, but waited for one five times as long, with 24,000 switches a second. We guessed that they were in the way of the node's own thread. They are not.
This is `peak` ×3 at level 5, for 20 s.

| | with waves | without |
|---|---|---|
| stolen, % | 11, 17, 13 | 17, 24, 14 |
| write p50, ms | 13.6, 15.3, 15.3 | 24, 33, 16.4 |
| failed requests | 0, 340, 0 | 63,144; 57,806; 0 |
| CPU a write, µs | 259, 256, 261 | 236, 228, 236 |

A profile of a node's thread at ×1 was flat. Only the release of kernel locks (13%), which we take for wake-ups, and copying (5%) stood out.

## All of it, beside the last release

These are plain release builds, each at its newest level, under the lab and SDK of `0cb37072`. Each run measured 30 s. In every set, some machine lost 28 to 68% of its time.

| | `bf22d2d2` | `0cb37072` |
|---|---|---|
| `peak` ×1: stolen in all, % | 21, 20, 22 | 30, 26, 21 |
| and at the busiest site | 40, 28, 10 | 41, 12, 16 |
| a bare write's p99 on the median machine, ms | 18, 14, 18 | 51, 22, 29 |
| write p50 | 11.8, 11.3, 10.6 | 18.3, 12.9, 11.6 |
| write p99 | 1,229; 57; 147 | 168, 85, 89 |
| CPU a write, µs | 324, 288, 314 | **361, 360, 408** |
| leaders balanced a minute | 3,612; 54; 1,482 | **7,456; 9,552; 12,834** |
| elections with no fault | 0, 0, 0 | 554, 1, 0 |
| `zone-loss` ×1: stolen during the loss, % | 29, 24, 17 | 24, 22, 20 |
| recovery's p99, ms | 1,130; 1,098; 1,794 | 885; 868; 1,049 |
| the bystanders' worst p99 | failed, 211, 137 | 155, 122, 98 |
| failed elsewhere | 33,357; 0; 0 | 483, 0, 0 |
| `zone-loss` ×3: stolen during the loss, % | 33, 16, 16 | 27, 28, 12 |
| write p99 before it | failed; 1,483; failed | 93, 43, 78 |
| recovery's p99 | 1,278; 1,188; 1,950 | 1,081; 1,311; 786 |
| failed elsewhere | 254,491; 37,599; 403,720 | 39,888; 142,399; 0 |

The collapses of a starved site are mostly gone, and a lost zone recovers sooner at ×1. The typical write was slower in all three pairs of `peak`, on machines whose bare write was slower too. It took 11 to 30% more CPU.
A site's most writes were not timed here: at six times the load, these machines starve the lab first.
