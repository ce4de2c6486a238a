# A repeat after a drop

**Found by** a model that tested the SDKs.

**How it showed.** A trade paid Ada from an event's keyspace, which was then dropped. Its repeat failed as `no_such_keyspace` with the fate `refused`, though she had the gold. That invites paying again.

**The cause.** The node refused it without asking the decider. And every SDK took that reason to hold for earlier calls too, which is false for plain writes as well.

**The fix.** Before a trade is refused for another part's sake, its decider is asked for a result, and gives the first one. In the SDKs, a write under the caller's own ID that meets `no_such_keyspace` has the fate `unknown`.
While the drop is still under way the server refuses by itself, so only that second rule applies.

**The tests** are the story `a_repeat_gets_its_result_although_a_holders_keyspace_has_gone`, and `a_repeat_guesses_no_zone_and_does_not_deny_the_first_call` for the four SDKs.

**The cost.** A mistyped keyspace under the caller's own ID is `unknown` too.
