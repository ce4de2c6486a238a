# A door for lines

## The problem

A tester of `bf22d2d2` found that a shop's [line](lines.md) sold next to nothing to 9,000 buyers. Only bytes bounded it, at some thousands of holds, and each step walks them all.
So holds lasted over a second, which is how a leader knows an outage. It then ended them, formed no line, and refused everybody at once. Their retries kept the threads full.

## The options

| | why, or why not |
|---|---|
| Make each step cheap, with an index of the holds | Not built. A crowd that is large enough still outlasts the reviews, and holds its buyers' keys meanwhile |
| Refuse those for whom there is no room | Not built. Each refusal costs a lookup and a commit at the shop, and comes again in 100 ms |
| **They wait at the leader, before they hold anything** | The first attempt is answered `Crowded` only when the line has room. It needs no level, since only that answer's time changes |

A trade that has waited for half of its timeout fails as `contended`. Otherwise, in a crowd that is larger than a timeout's sales, all would get their turns just too late.
One of three parts or more may hold keys elsewhere, so it does not wait there, and backs off as after any lost attempt.

## What it gains

Three nodes and the buyers on four cores of a busy machine, one run each. These are sales a second, in five spells of 5 s from when the crowd has arrived.

| | 1,000 buyers | 9,000 |
|---|--:|---|
| before | 2,975 | 0, 0, 75, 159, 0 |
| room for 1,024 | 2,714 | 315, 536, 2,166, 1,733, 2,479 |
| and for 256 while its first trade is over 250 ms old | 2,140 | 1,816, 1,408, 1,796, 2,064, 2,021 |

A fixed room still fell into the refusals as the crowd arrived. A fixed small one would slow a shop whose buyers are far away.

## Trades that meet in several partitions

The door did nothing for [those](shops.md#two-changes-that-were-not-taken). Each takes some of its keys and loses others, and in a crowd all do. But such trades can only go one at a time anyway.
So a coordinator now begins no attempt whose keys its other attempts want in two partitions or more. It waits there, by the same rule of half its time. A purchase meets the others only at the shop, and is not held back.

| trades a second, among 200 partitions and three coordinators | one open call | the crowd, before | after |
|---|--:|--:|--:|
| 32 parts, 150 open calls | 44 to 52 | 0, 0 | 18 |
| 4 parts, 3,000 open calls | 54 to 60 | 2.1, 0.5 | 120 |

Coordinators still undo each other's trades, which is probably why 18 is not 50. A crowd that is spread over dozens of them should gain little. That was not run.

**Tests.** The simulator's `a_crowd_waits_at_the_door_of_a_full_line_and_is_served_or_turned_away_in_time`, and `a_crowd_of_trades_that_meet_in_many_partitions_is_served_in_turn`.
