# `disk adopt` accepted any loss, and needed a restart

**Who found it.** A model that tried to break [the fix of `vouch`](a-revoked-token-that-vouched.md) on real nodes.

**How it showed.** Two disks were old by their seals. `disk adopt` took both with no warning, and a read gave the value from before a confirmed write.
And a sound node that heard no peer refused `cluster vouch`, so only a restart could end its wait, against P143.

**Cause.** An adoption was a second kind of word, which the start acted on before anything could be said against the disk.

**Fix.** It is judged like the other. The command refuses a disk that its seal or its own log shows to be old. The run listens for 2 s, and drops the word if the disk is old by then.
`--accept-loss` skips both. A running node takes the word too, through a file in its host's memory that only its own user can have made.

**Tests.** The last three in the process tests' `adoption`.

**Cost.** An adopted node votes 2 s later.

## A token cannot do that

1. A node's host loses power at T. It returns and hears nobody. An operator vouches with a valid token.
2. Its volume is copied at T. The node hears that the token is revoked. The copy is put back, the host reboots, and the node hears nobody. A thief vouches with that token.

The node has the same bytes and gets the same call. P84 demands a refusal in the second, so it refuses in the first. A token that was signed after the start is no better, since the node may have forgotten that its key was retired.
The word must therefore come by a way that no catalog grants.

Checked by a model that did not write it: the proof holds for every token, and leaves room for a remote word that is signed with `ca.key`, which no catalog grants.
