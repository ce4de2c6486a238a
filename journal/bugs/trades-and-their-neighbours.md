# Trades and their neighbours

**Found by** a model that tested trades from outside, and by one that tested access and overload.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| One player's holds made a server's trades of other keys fail. With 150 contending calls, none of 10,000 trades got through. | Once any request had waited 250 ms, a leader refused every preparation, the oldest too, and that ended the call. | It turns back only those in the starved request's way, and none for a younger attempt's sake. They are attempted again. | `a_starved_write_is_served_and_stops_no_trade_of_other_keys` |
| Beside one stranded hold, sound trades starved puts of other keys. | Any old hold turned that guard off. | It is off only for requests that wait for such a hold. | the same |
| Thirty trades a second cost 8,000 commits. | Attempts were repeated within 20 ms, however often. | The pause doubles, up to 1.3 s. That leaves 3,400, since attempts are still not charged for. | none in the project |
| A player's trade with a large first part was refused for ever. | The second part met the first one's debt. | Only the first part can be refused for the rate. All are charged. | `a_players_trade_is_not_refused_for_the_debt_of_its_own_first_part` |
| An observer's views drew a partition from its writer. | A view reads by writes, which counted as such, and lost the observer's mark. | They count as reads, and an observer's not at all. | `views_draw_no_partition_from_its_writer` |
| Nodes that were low on disk refused views. | A get counted as growth, since its result is kept. | A view's is not kept, and passes. So does [one that must hold a busy partition](a-view-that-read-afresh.md). | `a_view_is_served_by_nodes_that_are_low_on_room` |
| Those attempts were still free. | Only the front end can charge. | A player's call ends after four, retryably. That leaves 540 commits. | `a_players_call_pays_for_only_a_few_attempts` |
| Views of a busy partition filled its budget for results. | Their preparations and decisions were remembered whole. | From level 3, large reads are left out. A coordinator that loses such an answer makes another attempt. | `views_of_busy_partitions_leave_no_values_among_the_results` |
| Three stranded trades of 200 KB kept all others out of a partition. | The trades of one moment could take all its room for holds. | From level 3 they get a third of it. A head can be 1 MiB larger. Repeated outages can still fill it. | `large_stranded_holds_keep_out_no_trade_of_other_keys` |
| Requests for one stranded key made those for other keys `overloaded`. | They filled the leader's one list of waiting requests. | It has as many places again for the others. | `requests_that_wait_for_a_stranded_hold_leave_room_for_those_of_other_keys` |
| Three parts that each read 600 KB were refused. | The holders shared one transaction's limit. | They share what a decision can carry, 3.25 MiB. | `the_parts_of_a_trade_may_read_more_together_than_one_transaction` |

[Some are still open](what-trades-cannot-do.md).
