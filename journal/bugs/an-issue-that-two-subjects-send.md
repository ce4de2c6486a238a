# A player's `issue` and another subject's repeat of it got a match each

**Who found it.** The fix for [one ID that paid twice](one-id-paid-twice.md) left it.

**How it showed.** A token that is narrow or has a rate sent `issue`. A server sent the very same call, and got a second match. The first was left to run out.

**Cause.** A player's match is named by its private ID, which a server cannot work out. A birth's entry has the members that each attempt chooses, so the receipt of a write did not match either.

**A wrong proof.** It was argued that P128 and P83 conflict here: to refuse the server leaves it with no match, and to send it on gives it one that the player may have changed or finished.
A second reader found that the latter gains a player nothing. To be issued that name it needs `write` for the prefix, and it knows the ID. So it can work out the name that the server would get, and change or finish that match a moment later.
Nor does the repeat learn anything: a first write meets an empty partition, so its sender knows the result already. The test that demanded a fresh match had the same calls as the expected failure, which demanded the first.

**Fix.** A birth [names its deed](../../crates/store/src/deeds.rs) by a hash of the prefix, the lifetime and the first write. A player's leaves a receipt with its private ID, and the registry refuses that deed from everybody else.
The frontend then reads the receipt, and sends the first write to the player's match, under the ID in its name. A call with another first write or other terms gets a match of its own, as before.

| option | verdict |
|---|---|
| Refuse the repeat, as for a write | It is left with no match and no name, so a player would use up its ID (P83) |
| Look through the registry for private names of that millisecond | It cannot tell whose ID they stand for, and two births can pass each other |
| A key in the registry, with a time to live | An idle registry forgets no ID, so a late repeat would outlast the key |

**Test.** `answers::whoever_repeats_a_players_issue_is_given_its_match_and_makes_no_second`. In three others the stranger under the same ID now sends another first write, and a fourth expects the name where it expected a refusal.

**Cost.** It needs level 5. A player's birth stores about 50 more bytes for the result time, and a repeat by another subject takes a lookup more. Two players who send the very same call under one ID share a match.
