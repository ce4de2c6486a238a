# Moves that pay

**Problem.** [The two tests](placement.md) were tuned on one or two sites a zone, and on players who stay a minute. On real nodes they failed twice.

- With 65% of the writes from ten sites of one zone, 10 of 10 partitions went to the zone that makes 35%. A leader kept the weights of four sites, so a spread-out zone lost most of its own.
- When two players took turns of 2 s, 82% of the writes crossed zones, against 50% with no following. The leader moved just as each turn ended, and each new leader began with no memory. Size played no part, so 50 MB was copied nine times in a minute.

## The design

1. **The zone first, then the site.** The two tests run once among zones and once among the sites of the leader's zone. Weights are exact, in a list that exists only while other places send. A move inside a zone needs that zone to be the busiest.
2. **A price.** A move costs two round trips, and one more for each MiB. Both tests must show a saving above that. One MiB a round trip is an assumption, of 25 MB/s at 40 ms, and was not fitted.
3. **An account.** A move has paid if the requests from its place, less all others, cover its price. That includes those which draw the leader away again, so it is true just when following beats staying under equal turns. A move that has not paid doubles the
   evidence for the next, in requests and in time. Two in a row that pay halve it, and so do five minutes in one place.
4. **The account is handed over,** from level 4. Below that a leader still knows that it was followed to, which gives it one doubling. An election or an asked move clears the account.

An idle leader's `Demand` went from 88 bytes to 80. A request from the leader's own site allocates nothing and does not ask for the size.

## How it was measured

`cargo test -p edgeward-cluster --lib demand` drives `Demand` alone, over 8 zones of 10 sites. It draws 1,000 patterns of 20 minutes: 2 to 7 teams at 1 to 10 sites each, which play at once, in even or uneven turns of 0.5 to 60 s, or in bursts,
at 1 to 50 requests a second, on 10 KB to 50 MB. The cost is each request's round trip to the leader, and each move's price. It is divided by a yardstick's, to which about three moves are added for learning.
So the model charges the very price that the design assumes, and cannot show that price to be wrong.

| mean / p99 / worst | against never moving | against the best fixed place | moves |
|---|---|---|--:|
| before | 0.72 / 2.63 / 4.35 | 0.96 / 3.38 / 5.97 | 44,158 |
| 1 to 4, where any move that pays halves | 0.64 / 1.55 / 2.54 | 0.85 / 1.91 / 2.63 | 17,801 |
| two in a row must pay, and a run must be unlikely | 0.65 / 1.40 / 1.91 | 0.85 / 1.72 / 1.94 | 15,170 |
| **and forgetting takes five minutes, not two; probation** | **0.64 / 1.30 / 1.49** | **0.84 / 1.38 / 1.57** | 13,509 |
| 1,000 other patterns, not used for tuning: before | 0.72 / 3.53 / 5.37 | 0.97 / 4.17 / 6.81 | 41,950 |
| the same, **after** | 0.62 / 1.24 / 1.56 | 0.82 / 1.42 / 1.56 | 12,559 |

Parts 1 to 4 were not measured one at a time. The first alone decides the guild below, and the others the turns.

| | before | after |
|---|---|---|
| model: a guild at ten sites keeps its partition; draws it, of 500 each | 11; 35 | 500; 500 |
| model: turns of 2 s for ten minutes, cost over staying; moves | 1.79; 299 | 1.00; 1 |
| model: even splits that move over twice in ten minutes, of 2,000 | 2 | 3 |
| model: p99 to follow a commuter at one request a second, who never asks | 12.4 s | 10.8 s |
| real nodes, one run: partitions that left the 65%; that stayed with the 30% | 10; 10 | 0; 0 |
| real nodes, one run: writes that crossed zones with turns of 2 s | 82% | 50% |
| the same with turns of 5 s, for 10 KB; for 50 MB | 31%; 55% in 9 moves | 31%; 45% in 1 move |

## What we guessed wrong

- **That a move which pays should restore trust.** After a visitor's burst the move back always pays, so it cancelled what the move out had taught. Hence two in a row.
- **That the account could replace probation.** At one request a second a chance run of three is common, and a few lucky requests pay for it: 478 of 2,000 even splits moved over twice. A run that must be unlikely, given its place's share, left 126.
- **That asking a move for a margin would mend the rest.** A margin of 6 left 22, but took the commuter's p99 to 41 s: a late arrival shortens the stay, which then does not pay, which makes the next arrival later.
  What worked has no such loop. A run that begins in a leader's first five requests needs twelve, which left 24. Taking a place's share as two deviations above what was seen left 3. Eight requests in place of five gave the commuter 16 s.

## What remains

- At exactly one request a second, three random requests take 8.4 s at p99. No rule that waits for three can do better.
- A 50 MB partition with one write a second is followed after about a minute. Its owner can ask.
- The worst patterns are bursts on large partitions, which are followed three or four times before the leaders have learnt, and again as they forget.
- A move to another zone goes to the site of its last request, and may need a second, near one.

## After a slow spell

**Problem.** One of three nodes had a slow disk for 3 s, and about a fifth of the next 500 follows then took over 15 s. With no fault none did. We blamed the slow start alone, and that was two thirds of it.

| each added to the last; 1,000 partitions on a crowded machine | follows that failed, in each run |
|---|---|
| before | 124, 105 |
| only partitions that the slow node lost wait for its slow start | 32, 36, 36 |
| a run whose move is refused is kept, and one write from elsewhere ends it | 6 |
| a leader that is driven from its players is not blamed for their requests | 0, 4 |

The slow start guards against all the lost partitions coming back at once. Others come only as their players do, like asked moves, which never waited. We did not drop it altogether, since a node that is slow only under load would then flap.

A refused run used to be thrown away, but its requests had by then become the place's usual share. So the next run needed up to 24 writes, and stood in the way of any from a third site.

The last row is within the noise of the one before. Its test fails without it. The model's tables above are from before these changes, and its tests' limits still hold.

With no fault, on 9 nodes with 1,350 unasked moves a minute, `follow_p99_s` was 7.4, against 6.9 for the last release. That is one run of each.

### The last few

A later run, which logged each refusal, failed no follow. Five took over 12 s, or were cut short by the end of the run. Our guess had been that a partition waits for the slow start of a node that it did not come from. None did.

| follows | cause | |
|--:|---|---|
| 2 | The node was still slow when they began | As it should be |
| 1 | Its 20 s of refused writes had become that site's usual share, so the players' next visit needed a far longer run | Writes that wait for a refused move now add no weight |
| 2 | The slow start ended just as the players left. The leader went where they had been, and was then on probation | Left. It takes twelve writes, and only after that coincidence |

In the one quiet run of `rush-hour`, `follow_p99_s` was 6.75. It had 3 failed moves, which we did not trace.

## The failed moves of rush hour

A run of `rush-hour` failed 4 or 5 of its 30,000 moves. The lab printed each: all that we saw were follows of partitions with under one write a second, which had not come in 15 s.

| | cause | mend |
|---|---|---|
| Early in the run, or 3 to 5 s after an asked move | By reading, and in the model: a new leader has seen two or three writes. If one is a visitor's or a straggler's from the next place, that place seems to send half of all, and its run needs 24. The partition then misses its next move too | One write shows no habit, unless the leader came by following |
| 55 MB, inside its zone | It needed 53 writes to pay for a copy, although that site had a replica | A run from such a site has the price of a small move |

Ignoring one write at every leader made 41 of 2,000 even splits restless, where the test allows 10. A leader that may have come by chance must go on counting it.
With both mends, one run with the same seed failed 2, which we did not look at. A partition with half a write a second has none in 15 s once in 1,800 times, and reads alone never draw a leader, so about one a run is by design.

A large partition's far move is bound by its window of pages, and not by the grant: 55 MB took 9.8 s at a round trip of 144 ms, and 3.1 s at 40. That would also explain the 2 s that the hot partition's 12 MB once took.
We left it, since a quicker copy is a burst on three disks.
