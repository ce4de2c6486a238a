# A player that hung up on a transaction read for free

**Who found it.** A tester of the fix for plain reads.

**How it showed.** A player sent a transaction or a trade that got 900 KB, and closed the connection. Its allowance was charged for the request alone.

**Cause.** Reads were charged as the node answered, and everything else as its reply was made. A call that has been dropped makes no reply.

**Fix.** `player::charge_reading` charges for the values in any answer, also in the result that a lookup finds. The charge for replies is gone. Each call of a player's outside a stream has a task, which outlives the connection.

**Test.** `players::a_player_that_hangs_up_pays_for_what_its_transaction_or_trade_has_read`.

**Cost.** A task for each such write, as its reads already had.
