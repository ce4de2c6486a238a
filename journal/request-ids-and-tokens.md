# A request ID and a token that changes

**How it showed.** A player's `edit` token was renewed as `write` while an add was under way, and the SDK's retry paid again. A player who may issue names
sent a server's request ID first, and the server was told `finished` for good.

**Cause.** The frontend made an ID private only where the token had no `write` rule. So the key of a result changed with the token, and a birth put a public ID
in the registry that a whole zone shares.

**Fix.** Every player token's IDs are private. That alone still pays twice when a token changes between a player's and a server's. Making all IDs private would
mend that, but then a server's retry of another server's write would pay twice. So a request now carries a `Sender`: a hash of its subject, which is remembered with
the result, and the ID that it would have had with the other kind of token. A result under that other ID counts if it has the same subject.
A birth passes its sender on to the registry, which therefore refuses a second name, and the frontend then asks under the first.

A player whose `sub` is a server's now shares that server's results, since nothing tells it from a server whose token has changed. Going by the signing key would pay twice
when key and kind change together. A `sub` always had to be unique, but a review found that the guide's login service used the player's bare name. It now adds `player/`.

**Tests.** `a_retry_gets_the_first_result_whatever_token_its_subject_holds_by_then` and `attempts_that_race_under_different_tokens_take_effect_once`, in `crates/cli/tests/processes/answers.rs`.

**Cost.** 24 bytes in each log entry, 1 to 9 in each stored result and 16 in each one in memory, and a second lookup for each write. The disk and wire formats change.
Two players with `write` access can no longer retry each other's writes.

## What is left

A server that repeats *another* server's write, and whose token has become a player's by then, applies it a second time. Its request looks just like that of a player who tries a server's ID, which must
learn nothing of the result. `rules::known_issues` in the store shows it. Two fixes are left to try.

- Remember the result under the second server's private ID too, when it repeats the write as a server. That does not help if none of its attempts as a server arrived.
- Refuse a player's write, with the fate `unknown`, if a server's result has the same ID and the same fingerprint. That tells a player who can guess both that the server has made that write.
