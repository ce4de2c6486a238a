# Leaders that come to rest

## The problem

Under a steady load [the fleet](runs/the-whole-fleet.md) made 184,000 handoffs a minute for balance. Its report does not tell the rules apart, but its plot suggests three parts:

| | handoffs a second | |
|---|--:|---|
| The first 12 s, and a second wave 30 s later | up to 7,900 and 6,600 | Leaders leave each site's first node, and then join their new copysets. That is needed once. |
| A copyset for each of 47,000 moves and follows a minute | up to 790 | The [price of teams](teams.md). |
| The rest, after three minutes | about 1,200 | The bug. |

`stadium`'s 1,500 a second are probably mostly the first two. Its 50,000 arrivals join copysets at up to 830 a second until 30 s after the last, and it was measured in that time.

Nine real nodes on four shared cores showed the bug with no moves at all: 4,500 partitions made about 5,000 handoffs in 135 s, and were not slowing down. The lab fell behind there, so the rate varied by a quarter. Their metrics gave the cause.
**The rules took a thread's wait for a steady figure that adds up, and it is neither.**

- With the same leaders, a node's wait went from 131 to 872 µs. It shed at the highs, and claimed room at the lows. The gap between 525 and 700 µs was no defence.
- The wait grows about with the square of the work. So 300 leaders made a spare node wait 70 µs, and always seemed to fit back into the first.

Each leader that stayed away for 30 s changed its followers too, which doubled the cost.

## The options

A model of three nodes with 1,700 leaders, whose waits swing as those did, gave these handoffs a minute after the first three. A work of 1 makes one node busy. Each is a mean of six seeds.

| the site's work | 0.7 | 0.85 | 1.3 | 2 | 3 |
|---|--:|--:|--:|--:|--:|
| no memory | 372 | 1,396 | 2,132 | 2,635 | 964 |
| as it was: [a longer wait after each relapse](packing-leaders.md#relapses) | 170 | 235 | 404 | 410 | 815 |
| A: a node reports its recent highs, which fade over 128 s | 196 | 359 | 250 | 101 | 493 |
| B: pack only if the roots of both waits fit on one thread | 293 | 617 | 76 | 109 | 896 |
| B, with room to spare | 144 | 4 | 65 | 109 | 896 |
| A and B | 6 | 4 | 4 | 29 | 495 |
| A over 64 s, and B | 21 | 4 | 9 | 45 | 508 |
| the same, and C: a node without room is given leaders only by a saturated one | 21 | 4 | 9 | 50 | 6 |

We kept A, B and C, and removed the relapses. C also allows a giver that waits twice as long, so that nobody waits 3 ms beside a node at 0.6.
We had hoped that A or B would do alone. B with room to spare needs no memory, but would hardly ever pack a site of the city, whose packed nodes wait 210 to 370 µs.
The highs rise by at most 24 µs a second, so a burst of a few seconds is not remembered. A saturated node sheds as it did.

## The result

The same model, with the real rules and 1,000 leaders, is now a test. Over six loads, its handoffs in ten minutes fell from 12,878 to 793.

Nine real nodes with 4,500 partitions, on eight cores of a quiet machine, made these handoffs in each 15 s. There was one run of each, and no moves.

| writes a second | | | | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 70,000, before | 1,220 | 1,668 | 1,175 | 2,222 | 615 | 420 | 493 | 199 | 225 | 26 |
| after | 1,231 | 1,620 | 1,174 | 1,814 | 29 | 922 | 0 | 0 | 0 | 0 |
| 100,000, before | 1,239 | 1,977 | 1,907 | 2,389 | 1,321 | 784 | 563 | 196 | 225 | 231 |
| after | 1,238 | 1,917 | 1,669 | 2,262 | 1,082 | 610 | 14 | 463 | 105 | 559 |

**At 100,000 it had not come to rest in 150 s, and did no better than before.** Those cores could not carry that load, and writes took seconds.

`peak` ran for 20 s, three times each way, by a switch in one build on 32 cores. Cells are the p50 / p99 of `local` writes in ms, the CPU for a write in µs, and the hypervisor's percentage.

| before | after |
|---|---|
| 10.6 / 17.5; 356 (1.1) | 11.7 / 21.5; 367 (2.0) |
| 9.3 / 12.7; 354 (0.05) | 9.9 / 15.2; 355 (0.12) |
| 9.3 / 13.5; 345 (0.06) | 9.3 / 13.6; 346 (0.05) |

The p99s are higher after, but they go with the hypervisor's share, and the four runs of the last two rows made no handoff for balance. Three runs cannot rule out a small cost.

## What it costs, and what is left

- A site that has split stays so until its load has fallen well, and for some minutes more. That includes one whose first node has come back empty at peak.
- The fleet has not been run again. We had guessed that balancing explained much of its p99 of 63 ms. But while those handoffs fell by over a half, the p99 only fell from 76 to 55 ms.
