# Leaders that never rested

## The question for many machines

Which rule made the whole fleet hand off 25 leaders for each move of its players, and for how long does a machine stay starved? One machine has no hypervisor that starves its sites by turns. Three zones of the fleet's shape, on 30 machines, are the fewest that have full zones and a `regional` keyspace.

## How it showed

We found it in [the whole fleet's second run](../runs/where-the-time-goes.md#what-got-worse). [The rule for starved machines](../one-rule-for-slowness.md) had caused it.

## The cause

A trial build logged each node's lateness and each handoff's rule. Thirty machines lost 13% of their time, and made 73,553 handoffs a minute for 3,571 moves.

| rule | handoffs in 240 s |
|---|--:|
| leaving a starved machine | 94,468 |
| following the players, nearly all of it back | 91,947 |
| taking the new leader's copyset | 53,808 |
| repairs; leaving a slow node | 20,071; 15,335 |
| all other balancing | 10,485 |

- **The grade was a mean of 12 s.** That correlates with the lateness of a minute later by only 0.42, so most machines crossed the threshold again and again. Replayed on that trace, a mean of a minute moves a site's leaders 41 times in place of 118. They then feel 68 µs in place of 53, and 221 if they never move.
- **Leaders went to the best node of the whole zone.** In a zone of ten sites that is seldom a follower, so each move made copies and scattered a group. Our trials had three sites, where it always is one.

## What we tried

Three sets of 30 machines of 8 cores ran the builds in turn, each in its own order, for 140 s. The load is an eighth of `fleet`'s, with no fault. The builds lack link-time optimisation. No request failed, and no check.

| | before | **to followers only, by a minute's mean** | only if the thread's wait is over 1.4 ms |
|---|---|---|---|
| stolen, % | 13, 10, 11 | 13, 11, 11 | 13, 10, 13 |
| thousands of handoffs a minute | 78, 62, 74 | 36, 35, 34 | 32, 37, 29 |
| elections | 1,602; 1,815; 2,896 | 7, 0, 5 | 1,350; 683; 2 |
| write p50, ms | 16.2, 12.4, 14.3 | 13.5, 12.0, 12.2 | 13.1, 11.2, 12.7 |
| its p99 | 73, 115, 138 | 72, 61, 63 | 71, 63, 81 |
| the worst site's p99 | 143, 389, 586 | 311, 187, 190 | 145, 157, 836 |
| CPU for a write, µs | 510, 478, 523 | 468, 443, 462 | 473, 440, 446 |
| frames for a write | 3.7, 3.5, 3.8 | 2.9, 3.0, 2.8 | 3.2, 2.8, 2.7 |
| snapshots, MB/s | 28, 21, 26 | 12, 8, 11 | 12, 11, 10 |
| a near move's p99, ms | 1,786; 6,586; 2,376 | 1,499; 471; 328 | 5,046; 338; 3,604 |
| moves that failed | 262, 208, 223 | 355, 322, 368 | 265, 210, 257 |

Two sets on other machines, which lost 19 to 22%, tried two more for 150 s. A third set's nodes did not all start for its second run, which we did not trace.

| | before | a minute's mean alone | never leaving |
|---|---|---|---|
| thousands of handoffs a minute | 61, 72 | 46, 55 | 39, 28 |
| elections | 1,031; 192 | 1,247; 2,232 | 112, 0 |
| write p50 / p99, ms | 29 / 204, 25 / 121 | 25 / 148, 27 / 132 | 21 / 137, 21 / 128 |
| requests that failed | 0, 0 | 0, 0 | 4,309; 4,615 |

Never leaving fails requests at the busiest site. A rule that waits for a busy thread would give up the gain beside one starved machine in a quiet zone. [The trial's patch](leaders-that-never-rested.patch) has all the paths.

## The fix

A starved node gives leaders only to its own followers, and the grade is a mean of a minute. We then added that 20 s with no lateness clear it, so that leaders still return soon after a starvation has ended. In the traces that would have happened 18 times among 480 nodes.

The tests are `a_machine_that_is_starved_by_turns_keeps_its_grade_until_it_is_well`, and the case of three starved members in placement's table.

## What it costs

A mild starvation takes five times as long to find. A node whose followers are starved too keeps its leaders. Half as many moves again failed.

## What is left

Most of the remaining handoffs are of nodes that are slow for a while, and of their leaders' return: 20,000 to 35,000 each in such a run. The whole fleet has not run with this fix.
