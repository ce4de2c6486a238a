# The retry of an applied trade was refused after a roll

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `559070fa` applied a trade that added to a key and then got it. After the roll its retry got `no_such_route`, with the fate `refused`.

**Cause.** Until `finalize` such a trade is refused, and that came before its decider was asked.

**Fix.** The coordinator first looks for an earlier result, as it does when a keyspace is unknown.

**Test.** The story `a_trade_that_needs_the_third_level_keeps_its_result_from_before_the_roll`.
In one rerun of the case the retry got its first result.

**Cost.** That refusal takes a read at the decider, and is a retryable error while the decider is dark.
