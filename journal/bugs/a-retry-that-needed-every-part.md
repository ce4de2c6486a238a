# The retry of a trade needed every part

**Who found it.** A reviewer of the known issues, of which this was the half that could be mended.

**How it showed.** A trade had applied in all its parts, and one of them then went dark. Each retry failed as `unavailable`, although the decider had the result (P24).

**Cause.** An attempt asked its decider for a result only after the other parts had answered.

**Fix.** [`trades/locating`](../../crates/shard/src/trades/locating.rs) asks for it at the start, if the ID is over 250 ms old or the trade has three parts or more.

**Test.** `trades::answers::a_retry_gets_its_result_although_a_part_has_gone_dark_since`.

**Cost.** One more read for those trades, beside the first.

## A part that has yet to commit

A trade is decided, and a holder is cut off before its commit. Its outcome is not told until that holder is back.
[A patch](a-retry-that-needed-every-part.patch) tells it. The expected failure then passes, and `a_write_after_any_answer_follows_every_part_whatever_fails` fails in its first round: the client is told that the trade has applied, writes to the holder, and gets an earlier version than the part.

No other design avoids that. P160 says that each part has its version before any such answer, and the holder [cannot give it one](a-write-before-a-trade-that-it-had-seen.md) without hearing of the decision.
It could only refuse all writes for as long as it is cut off, against P37. An unknown outcome is a delay, and the other is a wrong answer, so the patch was not kept.
