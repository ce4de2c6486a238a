# A short timeout made a player's reads free

**Who found it.** The author of [the charge for reading](reads-that-cost-a-player-nothing.md), by reading.

**How it showed.** With a timeout just over the round trip to a far leader, the leader read and sent a megabyte, and the player paid for one request.

**Cause.** The node had given the request up, so no answer reached the frontend.

**Fix.** The node has at least a second for whatever a player reads. The frontend answers the client at its own timeout, and charges when the answer comes.
A step's timeout also says how long to hold it, and so stays. One under a second that times out costs the most that it could have read, on an account that holds up only such steps.
Charging all timeouts so was not built: after a failover, an honest game with short timeouts would be refused for minutes.

**Test.** `players::a_player_whose_timeouts_are_too_short_for_the_answers_pays_for_what_was_read`.

**Cost.** Such a call ends as `timed_out`, where the node might have said why.
