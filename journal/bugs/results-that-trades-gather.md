# Trades gathered results without a limit

**Found by** three models that tested guards, trades and clients from outside.

**How it showed.** Trades that read 32 values of 1 MB made nodes of 512 MiB to 2 GiB abort, and an SDK carried the call on to the next node.
An answer over 16 MiB broke the SDKs' streams, so a read ended with the fate `unknown`.

**Cause.** A coordinator kept each part's result until the slowest had answered. Nothing added the sizes up.

**Fix.** Every answer passes `shard/trades/room` before its call sees it. One trade may gather 15.5 MiB, and all together 2 of the budget's 64 parts.
The room belongs to the request, so it ends with that on every path. A call that is refused frees what it had, so the last of a crowd gets through.

**Not chosen.** Reserving the worst case before asking is 1 MiB for each part with a get, which leaves a small node eight trades at once.
A result is already counted where it is made (`pending_results`) and in the peers' queues.

**Tests.** `sim/tests/sim/trade_room.rs`.

**Cost.** Views of 15.5 to 16 MiB are refused. With the share full, a trade that was decided and read over 2 KiB ends as `timed_out`, and its retry gets the result.
