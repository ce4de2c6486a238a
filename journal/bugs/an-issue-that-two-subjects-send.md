# A player's `issue` and a server's repeat of it get a match each

**Who found it.** The fix for [one ID that paid twice](one-id-paid-twice.md) left it. It is open, and nothing was built.

**How it shows.** A token that is narrow or has a rate sends `issue`. A server sends the very same call, and gets a second match. The first is left to run out.

**Cause.** A player's match is named by its private ID, which a server cannot work out. A birth's entry has the members that each attempt chooses, so the receipt of a write does not match either.

| option | verdict |
|---|---|
| Refuse the server, as for a write | It is then left with no match, and no name. That lets a player use up its ID, against P83 and `a_player_that_was_first_holds_no_server_back…` |
| Have the server look through the registry for private names of that millisecond | It cannot tell whose ID they stand for, and two births can pass each other |
| A player's birth leaves its name under a hash of the shared ID, the terms and the first write. A server's birth tests that key, and is sent on to that name | It would mend this, and needs a level. But the server is then given a match that the player has already changed or finished, as if it were new. The same test demands a fresh one |

So P128 and P83 conflict here. A server's narrow token avoids it with `shares_request_ids`.

**Test.** `answers::open_bug_a_server_that_repeats_a_players_issue_makes_no_second_match`, an expected failure.
