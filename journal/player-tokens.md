# Player tokens, and keys that no node holds

**The problem.** A trial by a studio's backend lead found two faults. The narrowest token covered a keyspace, so one player's token
gave another a million gold and then deleted his partition. And every node held the key that signed tokens, so one stolen box could
make admin tokens for ever. Revoking an admin token did not revoke the tokens that it had issued.

We measured no speeds for the design. The choices rest on what each option lets an attacker do.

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
fill a partition that he may edit. Rates are counted at each node, since a shared count would put the WAN on the path of a local write.

## Checking the tests

We removed twelve of the guards, and the tests caught eleven. The test of placement passed without its guard: its 60 requests ended before
the partition had moved. It now sends the same requests to a second partition as that one's owner, until that one has moved.

## An attack by somebody who did not write it

We found no way to forge a token, or to reach another player's keys, results or request IDs. Every API ends in one check, `Caller::admit`. What
we found was in what the node shares. Each row has a test in `crates/server/tests/frontend/hostile.rs`, which failed first.

| attack | effect | fix |
|---|---|---|
| One player opens uploads on 16 connections, and never finishes them. | An admin's HTTP write of 900 KB was refused as `overloaded`. Nothing ends such an upload but its token. | A player may keep 12 MiB in the node's pools. |
| Several clients do so. | A write of 3 KB was refused too. | Each connection has 8 KiB of its own. |
| A player with a rate of 100 asks for a value of 1 MB a hundred times in one batch. | All were served and held, because a reply is charged only afterwards. | The same 12 MiB. |
| A player lists the keyspaces, or gets the topology. | The reply's size was free. | It is charged like any other. |
| Any web page sends `authorization: Node` to a cluster without TLS. | It read the overview, whose route takes any origin because "a page can send only a token that it was given". | There, a node's request must come over HTTP/2, and without `Origin`. |
| A thief keeps connections open with a server token. | They held their places under `--max-connections` after the revocation. | They are closed, as a player's are. |
| A stranger keeps 1,000 requests with forged tokens in flight on one connection. | See below. | Requests take turns. |

**The pools had promised to leave room for a modest client.** A connection may hold twice what is left free, and the test filled twenty connections
in rotation. An attacker fills them one after another, so each takes two thirds of the rest, and twelve leave nothing. A switch's buffer drains by itself, but an upload does not.

**A forged Ed25519 token cost the node 82 µs of CPU, and a request with no token 26 µs.** But the routes that need no token cost more than either:
122 µs for `/metrics`, and 190 µs for `/openapi.json`. Limiting signature checks would have been no defence, and a pause after a bad token would let one forger
delay everybody behind a proxy. The harm was that a connection's thousand requests all ran before the node's next turn. Now eight do.

| one connection's flood | another client's median read before, two runs | after | its slowest before | after |
|---|---|---|---|---|
| none | 1.4, 1.4 ms | 1.2, 1.4 ms | 6, 8 ms | 11, 8 ms |
| forged tokens | 63, 35 ms | 1.4, 1.4 ms | 233, 228 ms | 25, 21 ms |
| `/metrics` | 29, 13 ms | 5.4, 4.4 ms | 264, 196 ms | 35, 51 ms |
| no token | 4.8, 9.6 ms | 5.2, 4.2 ms | 45, 46 ms | 45, 43 ms |

These are rough: a development build of `edgeward dev` on one core of a busy machine, for 3 s each, with both clients in one process. We did not measure ES256 or RS256.
The flood still uses all spare CPU, and many connections get many turns. Sixteen accounts can still fill a pool.

**The audit had become weaker in one place.** Its expired token used to have expired moments ago, and with offline signing it became an hour old. A node that
we gave 60 s of leeway passed that check. The token is now a second or two old, and that node fails.
