# One player's timer replaced another's

**Who found it.** Three testers.

**How it showed.** Two players sent one named request ID to one partition. Both transactions applied and paid, and one timer came.

**Cause.** The timer's key was made from the ID as it was sent, before that was made private to its subject.

**Fix.** The key has the ID under which the partition remembers the request, and only an `OwnId` can make one. A retry may bear the other of its two IDs, and so have another key. From level 5 writes are therefore compared as if both had the shared ID, which also gives the fingerprints of level 4.

A key that always had the subject would make one server's repeat of another's request a different write. A condition that the key be absent would refuse the second player.

**Test.** `timers::players_that_send_one_request_id_get_a_timer_each_and_a_retry_with_any_token_sets_none`.

**Cost.** It needs level 5. Each replica parses a player's write once more.
