# Two of the simulator's checks failed right histories

**Who found it.** Fresh seeds, on `eefc11e5`.

| seeds | how it showed | cause | the check now |
|---|---|---|---|
| 300002031, 300005841 | "a drop left" keys | Writes that were still unanswered applied after the keyspace had been made again, which is linearizable. The check demanded an empty keyspace. | Keys are allowed only if a call was under way, and a new generation made its first commit after the keyspace's creation was sent. |
| 300004735 | "has left pages" | A match made its first commit, and retired, in the last 0.6 s of the rest. Only replicas that had held data 10 s earlier got time to be saved. | It gets the same second rest as a late move, after which nothing is excused. |

**Test.** `seeds::a_call_that_outlasts_a_drop_may_write_to_the_next_keyspace`, `seeds::a_match_that_never_began_may_retire_at_the_end_of_the_rest`, and `pages_that_stay_are_reported` for what must still fail.

**Cost.** None in the product.

**The check.** A second model checked both by reading, and accepted them. Keys of the dropped generation still fail. Old keys in a new one pass this check, but the count and the deletion are in the history, which is checked too.
A leftover that is seen twice fails as before, and so does any after the last rest.

Another read `6654dcf6`. Both rests are as long as before, and nothing is excused after the second. It is kinder in one way: pages of any partition that had no commit 10 s before the first look now get that rest, match or not.
