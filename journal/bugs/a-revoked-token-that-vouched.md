# A revoked token vouched for an old disk

**Who found it.** A model that tested the guards from outside. An earlier review had noted the stale status.

**How it showed.** A node started on a copy of its folder from before an admin token was revoked. The token's holder kept calling `vouch`.
The node took the word in its first moments, and a read then gave the value from before a confirmed write.

**Cause.** A connection judged the call by what the node had last published, and the run acted on it up to a second later. The catalog was the old disk's.
The standing could be stale too, so an old disk could be vouched for without `--accept-loss`.

**Fix.** The run judges the token and the standing in the turn in which it acts, and the call waits for that answer. It refuses while its catalog may be old:

- a peer has shown a newer one;
- the disk is old, and under half of its keepers have answered;
- its standing is unknown, and it has heard no peer, though its zone has others.

It cannot simply wait until it serves, since a node that needs the word may not get that far. A word also waits for the first 2 s of a run, so that the quickest peer is not the only one heard.

**Test.** `an_old_disk_takes_no_word_from_a_token_whose_revocation_it_has_forgotten` in the process tests' `keepers`.

**Cost.** The call takes up to a second, and three after a start. A node that hears too few needs `disk adopt` and a restart.

**What is left.** If every peer that it hears lacks the revocation too, the token works, as in any zone that is cut off.
