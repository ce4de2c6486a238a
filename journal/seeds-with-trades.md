# Seeds that trade

## The problem

`559070fa` passed 50,000 seeds but three, and an hour of testing from outside then found stale views and lost writes in trades.
No seed drew a trade. The bank did, in six seeds, on keys that nothing else touched. Nearly all those bugs lay where a trade meets expiry or an equal request.

## How to judge a trade

| option | verdict |
|---|---|
| Widen the bank | Its sums and receipts do not survive deletes and expiry, which are what it must meet |
| Give the history each part as a write of unknown outcome | A trade's answer has no versions, so most keys would be in doubt. Nothing would tie the parts together |
| Search for an order of all calls | Exponential, and matches tie all partitions together |
| **Take the order from the logs, and check it against the history's model** | Chosen. Only this was built |

The simulator knows when each slot is first applied. A shadow replica shows what the slot did, and the model of `edgeward-history` says what one transaction would have done.
The price is that the check knows that a trade's moment is its decision. A protocol with another moment would need another check.

## What it catches

Each fix was taken out again, and seeds from 200,000,000 on were run. Every seed that failed passed with the fixes in.
All rows but the last are of seeds with at most nine nodes and no large values. Those with one count of seeds were run together, and told apart by their verdicts.

| bug | verdict | seeds | the first |
|---|---|---|---|
| A view joins an equal one's old slot | no moment explains the view | 3 of 190 | 200000266 |
| An action's error is from another moment than the conditions | no moment explains the trade | 4 of 190 | 200000200 |
| A held range ends before it begins | a key expired twice | 1 of 190 | 200000183 |
| A partition whose expiry a hold puts off takes writes | a write was taken after the partition's time | 19 of 96 | 200000029 |
| Overlapping holds keep a key alive | a key was used after its time | 5 of 96 | 200000053 |
| Holds lapse when their partition expires | a trade applied, but not its part | 8 of 120 | 200000032 |

The last bug was in the code when the check was first run, before the shops and the pauses after views were drawn.

## What it does not see

- Below level 3 only leaders guard against late expiry, so the use of what is due is judged from level 3 on. In a seed that raises the level, the moment of an action's error is not judged.
- The dropped keyspace has one partition and no matches, though it trades with matches. The simulator imitates the steps of `keyspace drop` and `finalize`, and its older nodes are this program at level 2.
- No trade has a player's token, or meets a restore.

## The check

A second model checked `7871c279` and two other changes to tests since `559070fa`, by reading.

| change | verdict |
|---|---|
| `7871c279` | No earlier check is eased. The rare states that the first 2,000 seeds need not reach are new, and 400 other seeds must reach them |
| The tests of upgrades and of `can-stop` | Stricter. The roll from level 1 is kept, and one from level 2 added |
| The store's `cold` | Its assertions are the same, and it draws more kinds. But only about the first 40 writes of a history now follow the rules from before `finalize`, where all 500 steps did. Level 1, which they had, is not drawn, and no whole history is at level 2 |
| `cold` since `454627da` | As strict as in `559070fa` again: whole histories also run at levels 1 and 2, with the same seeds and assertions |

## Vouching

The simulator's operator had been [made to vouch more widely](disks-that-cannot-heal.md) after seeds stuck. It is narrower now, and each vouch is counted: 21 of 182 seeds had one.

A second model checked that by reading. It vouches less than `e07ee012` did, but is **not as strict as before that commit**, in two ways, both only after a neighbour's disk was lost.
It vouches for a group of one, which no repair could replace. And with f_d = 2 the limit for catching up is 65 s where it was 20, for every node and not only the old one.
