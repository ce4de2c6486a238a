# Trades and their neighbours

**Found by** a model that tested trades from outside, and by one that tested access and overload. None of these fixes needs a level.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| One player's holds made a server's trades of other keys fail. With 150 contending calls, none of 10,000 trades got through. | Once any request had waited 250 ms, a leader refused every preparation, the oldest too, and that ended the call. | It turns back only those in the starved request's way, and none for a younger attempt's sake. They are attempted again. | `a_starved_write_is_served_and_stops_no_trade_of_other_keys` |
| Beside one stranded hold, sound trades starved puts of other keys. | Any old hold turned that guard off. | It is off only for requests that wait for such a hold. | the same |
| Thirty trades a second cost 8,000 commits. | Attempts were repeated within 20 ms, however often. | The pause doubles, up to 1.3 s. That leaves 3,400, since attempts are still not charged for. | none in the project |
| A player's trade with a large first part was refused for ever. | The second part met the first one's debt. | Only the first part can be refused for the rate. All are charged. | `a_players_trade_is_not_refused_for_the_debt_of_its_own_first_part` |
| An observer's views drew a partition from its writer. | A view reads by writes, which counted as such, and lost the observer's mark. | They count as reads, and an observer's not at all. | `views_draw_no_partition_from_its_writer` |
| Nodes that were low on disk refused views. | A get counted as growth, since its result is kept. | A view's is not kept, and passes. One that must hold a busy partition is still refused. | `a_view_is_served_by_nodes_that_are_low_on_room` |

**Still open.** A holder with a shorter result time than its decider refuses an ID that is timely for the decider. Giving the attempt a later time would mend that. But the equal times also refuse a repeat
whose decider has changed, after a keyspace was made again, so that needs a model first. And 512 KiB of stranded holds keep every other trade out of a partition. Both have `open_bug_` stories.
Views of a busy partition still use its budget for results.
