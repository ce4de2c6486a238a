# Lines: a crowd buys from one stock

## The problem

Every part of [a trade](trades.md) but the decider's holds its keys across two commits. So a shop that did not decide sold one item at a time: 60 a second as `shop`, against 7,000 as `a-shop`.
A `local` shop with `regional` buyers can never decide, and each sale held it for a round trip between zones. Of 50 buyers on a healthy cluster, 34 failed.

## The options

| | why, or why not |
|---|---|
| Let holds that only add share a key, and apply as their commits come | Our first idea, and it gives wrong answers. An add returns its sum. One trade is decided and read at its buyer; a second begins after that, and reaches the shop first. Its sum lacks the first |
| The same, applying in the order of the holds | That mends this case, and not its mirror. The second is decided and read, and then the first decides on what that reader wrote. The shop has them the other way round |
| Test at the decision that the decider's keys have not changed since before the hold | A reader changes nothing, and can still see the second and then miss the first |
| Let shared adds return no sum | Right, and quick only for programs that are rewritten |
| Let the busy part decide, whatever its name | The quickest. But `Outcome` is asked of the decider that the names give, and a dark `local` shop would then block its `regional` buyers' keys |
| **The busy part goes last, while all others hold their keys** | That is the lock point of two-phase locking, so the order of joining is an order of the trades. The decider, its result and its durability stay as they were |

Only the last was built. The model in `schema/tests/trades/lines.rs` has it, and shows the first two going wrong.

## The rule

A part's *counters* are the keys that it only adds to, or compares as integers. Parts that are in a line share those, and hold any other key as usual.

1. A leader answers a first attempt `Crowded` if there is a line for its counters, or four attempts have met holds on theirs within the second.
2. The coordinator begins again. All other parts prepare, the decider too, and then that part joins the line.
3. It joins only if its conditions hold, and nothing overflows, whichever of those ahead of it commit. If a condition fails either way, the trade fails. Otherwise the trade begins again and waits for the keys alone, as it used to.
4. The decider decides only if it still has its own hold. An inquiry ends that.
5. The state refuses a commit that is out of turn. The leader proposes each right behind the one ahead, so a line ends in one round. The sums come with the record of the commit, as versions do.

A cascade in the state, where one commit applies all that were waiting for it, was the other way to do the last step. One entry would then have needed the pages of hundreds of parts.

A partition that keeps eight decisions refuses to hold its own keys. Else one buyer's crowded purse would stop a shop that does decide.

## What went wrong

- Seeds found that a decider which had held its own keys past its partition's end still decided. It now gives the attempt up.
- A second model found half a trade, by reading. A decider's leader takes its own old hold for any other, and asks itself. If the decision came just before that question, it committed the only holder that it knew of, itself, and cleared the decision.
  The shop then heard that there was none. Neither the model nor 550 seeds had that race, which needs a hold of two seconds.

## What it gains

Three nodes on eight cores, with checks compiled in, in a closed loop for 4 s. One run each.

| buyers | sales a second at `shop`, before | in a line | at `a-shop`, which decides |
|--:|--:|--:|--:|
| 10 | 95 | 525 | 649 |
| 150 | 54 to 73 | 3,455 | 5,443 |
| 500 | 74, and 39% failed | 5,140 | 9,002 |

The first column is of an earlier run, on `871cc16f`.

## What it costs

- A trade in a line takes one more commit at its decider, and a refusal and a release at the shop.
- A read or a plain write of a counter waits for the whole line. After 250 ms nobody more may join until it is served. A read with a `max_age` need not wait.
- A trade behind one whose decider is dark has an unknown outcome until that is back, where it used to be refused. Nobody joins once the line has stood still for two reviews.
- A trade joins at most one line.
