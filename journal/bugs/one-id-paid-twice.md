# One request ID paid twice

**Who found it.** A tester. The fault model had called it a limit.

**How it showed.** A token that was narrow, had a rate or was a player's added 100 gold. Another subject sent the very same call, and there were 200.

**Cause.** Such a token's result is under a private ID, where no other subject looks. [The argument](request-ids-and-tokens.md#why-a-player-that-comes-first-cannot-count) was that a player could
make a server's write early, undo it, and so escape it. But a player who may make and undo that write may as well undo the server's.

**Fix.** [`store/deeds`](../../crates/store/src/deeds.rs): a private write that changes something leaves a receipt under a hash of the shared ID and the write. A trade leaves it in its decider.
That write is then refused from everybody else, with the fate `unknown`.

| option | verdict |
|---|---|
| Hash the result's fingerprint. | That is xxh3, whose collisions can be made to order. A player could block a write that it may not make. So it is BLAKE3. |
| Hash every server's write to look for a receipt. | Receipts lie at the end of their millisecond's IDs instead, so one look shows that there is none. |
| Leave a receipt for any outcome. | A player could send a server's write while its condition fails, and so use the ID up. |
| Give a server the player's result. | If the player was a stranger, the server would get an answer from before its call. |
| Do the same for `issue`. | The name is the player's alone, so the server would be left with no match. It is [sent on to that match](an-issue-that-two-subjects-send.md) instead. |

**Test.** `senders::one_write_under_one_id_applies_once_whoever_sends_it` and the four before it, and `answers::a_write_or_a_trade_that_a_narrow_token_has_made_is_not_paid_again_under_its_id`.

**Cost.** It needs level 5. A player's change stores about 24 more bytes for the result time, and each replica hashes it. Every write has one more lookup.
Two players can no longer make the very same write to one partition under one ID.
