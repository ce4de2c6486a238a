# Holds before the decider was found

**Found by** a model that tested trades from outside, and by one that checked a record of requests.

| how it showed | the cause |
|---|---|
| A player whose share of names was used up got 30 more from 60 trades with short timeouts. | The decider was a new name. The inquiry that followed the timeout created it for its fence, with no player's claim. |
| New trades with a zone that had been dark for 30 s locked keys in a live one. | The holds were taken first, and the decision was then sent into the dark, where its fate was unknown. |

**The fix.** Nothing is held until the decider has answered, as was already so for matches. A player's new decider is first created under that player's claim. It holds at every level.

**The tests** are the stories `a_players_trade_holds_nothing_until_its_decider_has_been_created` and `a_new_trade_holds_nothing_for_a_decider_that_is_dark`.

**The cost** is one read of the decider before each attempt, with the way to its zone.
