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

## A server that repeats another's request

**How it showed.** A review found that a server which repeats *another* server's write, and whose token has become a player's by then, applied it a second time. So did the other order:
a request that was begun as a player and repeated as a server was applied again by the next server. Each of those also made a second match.

**Cause.** A result was stored under one ID, with one subject. Nothing recorded that a second subject had claimed it.

**Fix.** [`store/remembered`](../../crates/store/src/remembered.rs) has the three rules.

- A repeat copies the result to the ID under which its sender, or another server, would look next. The copy is charged to the budget for results. If it does not fit, a refusal takes its place.
- If none of the server's attempts arrived, nothing tells it from a stranger. A player's write is therefore refused, with the fate `unknown`, if a server has made the same write under the same ID.
- A registry cannot compare two births, since each holds its own name and members. A birth instead has the condition that the name which the other kind of token would get is not listed.
  That entry stays until the match has retired, which is after its result time. [That was not quite enough](calls-that-outlive-a-match.md).
- The frontend used to send the first write on to that other name unasked, so a caller with the right prefix could write into a match that was not its own, and be told that it had issued it.
  It now looks up whose the result, or else the birth, is. A first write that is still to be made goes under the ID in the name, where other servers look for it.

Transfers rest on conditions, and move IDs are the same for every kind of token, so neither had this bug.

**What the refusal tells a player.** That a write which it could spell out byte for byte was made under an ID which it knew. It has passed the player's own rules, so it names only keys that the player may read.
It shows no version, value or outcome, and `Outcome` still finds nothing. In an open partition a wrong guess is applied as the player's own write, so there is one guess for each ID.
A player who works out another player's private ID learns as much of that player's write.

**Tests.** `senders` in the store, which also tries every order of five attempts by three subjects, and `a_server_that_repeats_anothers_request_and_becomes_a_player_makes_nothing_twice` with processes.
The older test of tokens had a stranger repeat a server's very write and expected it to apply, which is the bug as a partition sees it. The stranger now sends another write under that ID.

**Cost.** A second result for each repeat by another server or with another kind of token. One more condition in each birth, and up to two lookups when one is refused.
A player cannot make a write, or issue a name on the same terms, that a server has just made under the same ID. An SDK retries that until its deadline, in case the token changes back.

**A name that was issued to a player.** A review had one server issue a name as a player and repeat that as a server. The next server's repeat was told `finished`, with the fate `refused`, while the match was running.
The name holds the first server's private ID, which no other can work out. The frontend now asks the registry whether the ID's result is another subject's, and if so the fate is `unknown`.
That costs up to two more lookups when an issue is refused. The tests in `issuing` show it, and also that a first write goes under the ID in the name.

## Why a player that comes first cannot count

This argument [was wrong for writes](one-id-paid-twice.md), and [for issued names](an-issue-that-two-subjects-send.md).

Take two histories. In one, server A sends a write, which is slow. B repeats it, has a player's token by the time that any of its attempts arrives, and is first. In the other, B is a hostile player
who has guessed A's ID and write. The cluster receives the same messages, with the same tokens, in the same order. When A's write arrives, the first history asks that it is not applied.
The second asks that it is, or a player has used up a server's ID: it could make the server's write early, undo it, and so escape it for good. No rule can do both.

The second history needs no fault, and is open to every player, so A's write is applied. B's was a player's own request, which applied once. [The tokens' page](../../docs/reference/tokens.md#player-tokens) has always called a server's retry of a player's ID a new request.
For the same reason `Outcome` shows B nothing of A's result until one of B's attempts has arrived as a server's.

A review asked whether this breaks P23 or P24, and found that it does not. They speak of *a request* and its retries, and P83 says that a player cannot use up another's request IDs.
The three hold together only if a player's request is known by its subject as well as its ID. The tokens' page said so when the list was made: "A server's retry of a player's request ID is a new request."
So there are two requests. Each applies once, and each sender gets its own first result with any token, which `a_player_that_was_first_holds_no_server_back_and_keeps_its_own_result_as_a_server` shows.
Only B knows that it meant to repeat A's. It could say so in a new field of its request, but holding a server's token says the same, and the page asks for that.

Checked by a model that did not write it: the proof holds for today's requests, but that new field would be a fix, since a player's marked repeat could be refused without using up the ID.
