# Player tokens, and keys that no node holds

**The problem.** A trial by a studio's backend lead found two faults. The narrowest token covered a keyspace, so one player's token
gave another a million gold and then deleted his partition. And every node held the key that signed tokens, so one stolen box could
make admin tokens for ever. Revoking an admin token did not revoke the tokens that it had issued.

We measured no speeds for this entry. The choices rest on what each option lets an attacker do.

## Keys

**The library.** `jsonwebtoken` offers two back ends, and each would have added a second set of cryptographic code to a binary
whose TLS uses `ring`. We gave it a small provider over `ring` instead, which has no HMAC. A public key therefore cannot be used as a
secret, even if the check of `alg` were lost. The library's check of `exp` is off, because it reads the machine's clock.

**The first key.** It could have been written into the founding catalog. A file on each node is simpler, and is also the way back in
for an operator who has lost every key. The catalog records a retirement under the key's fingerprint, so it ends the file's key too.

**Our first design moved the second fault instead of removing it.** With `CreateToken` gone, a stolen admin token could still add the
thief's own key. We considered retiring a key when the token that added it is revoked, but an operator who revoked an old token would
then log every player out. Adding a key now needs a token that names that key, which only the holder of a private key can make.

**Nodes used to sign tokens for each other,** to gather the console's overview. Passing the viewer's token on would have sent admin tokens
to every node, a stolen one included. A node now shows its certificate on the client port. It is asked for one only if it offers the peers'
ALPN name, because a browser that is asked for a certificate prompts its user.

**A token's ID** is a hash of its header and claims, since a login service need not set `jti`. The signature is left out: the holder
of an ES256 token can compute a second valid signature. The audit tries that on a revoked token.

## Scopes

**Rules list what they cover.** In the old format an empty list meant "all". A login service that lists a player's guilds would then
grant every partition to a player who has none. Names and prefixes are separate fields for a like reason: with wildcards, a player
could register the name `*`.

Checking keys was the easy part. A request touches other things that a partition's users share:

| shared thing | the attack | what we do | what we rejected |
|---|---|---|---|
| request IDs | IDs such as `1798773589000-order-42` can be guessed. A player reads the result, or sends the ID first, and the server's write fails. | The node hashes the subject into a player's ID. | Storing an owner with each result costs every write bytes, and does not stop the second attack. |
| remembered refusals | An ID up to a day ahead is refused, and the refusal is kept that long. | A player's ID more than ten minutes ahead is refused unrecorded. | Refusing at one minute, where a delayed copy could still be applied. |
| the budget for results | 64 transactions that read 1 MiB use it up for all writers. | `edit` cannot use `get` in a transaction. | A budget for each subject, which would be replicated state. |
| the directory | Every write creates its partition, and names are kept for good. | Through a prefix, the node first asks whether the partition exists. That costs a round trip, once for each stream. | Rationing new names. One a minute at each of 1,000 nodes is 1.4 million a day. |
| placement | Reads of a stranger's profile draw his partition away. | Only requests under an `edit` rule with the exact name count. | Ignoring a player's claimed site. A cheat would connect to that site instead. |
| transfer records | A player forges a parcel, and a server delivers it. | `edit` on all keys excludes `~transfer/`. | Leaving it to the guide. |
| the node | A player opens many connections, or floods one with calls that are refused. | One allowance for each subject: a rate, a limit on input, and counts of what is open. | An allowance for each token, which logging in again would renew. |

Sharing an allowance by subject made a new attack: a thief could keep a stolen token's connections open after its revocation, and lock the
owner out. A node therefore closes a player's connection soon after its token has ended.

**What remains.** A partition's version and leader are visible to whoever may read one key, because watches and routing need them. A player can
fill a partition that he may edit. Rates are counted at each node, since a shared count would put the WAN on the path of a local write. A
request with a forged token now costs a node a signature check instead of a hash, and nothing limits those but the deadline for unauthenticated connections.

## Checking the tests

We removed twelve of the guards, and the tests caught eleven. The test of placement passed without its guard: its 60 requests ended before
the partition had moved. It now sends the same requests to a second partition as that one's owner, until that one has moved.
