# Players' watches stood still, and three smaller faults of the SDKs

**Who found it.** A tester. The last row was its lead, by reading.

| how it showed | cause | fix | test | cost |
|---|---|---|---|---|
| At 64 kbit/s a mirror needed over 100 s for 40 s of data | A node pushed up to 256 KiB in small replies, which never make a link count as slow. The step timed out behind its own replies, and the next asked for them again | A patient call does not run out while its stream delivers. A player's step ends after 16 KiB, so a backlog comes as one large reply | The case `slow link: a step of a watch outlasts the replies…`, `pushes::a_players_step_ends…` | A busy watch of a player takes a step for each 16 KiB |
| With nine mirrors it still did, after that fix | A packet took 200 ms, so the node counted as silent between any two, and every step was sent again each time | A push that is ahead of a late pong makes the link count as slow | The case `slow link: a push that is still ahead…` | A node that dies just then is left 3 s later |
| A quiet mirror got nothing beside one that was over the player's rate | Both were told the same wait. The busy one's step was new, so its backoff was shorter, and it always took the rate | After a long wait, a patient call's pause shrinks with its attempts | The case `rate: of the steps that are told to wait…` | Up to 32 ms more after such a wait |
| In Chromium `setToken` stopped a player for 3 to 5 s, while her own zone was dark | She kept dialling that zone, and Chromium delays a page's sockets by its count of failed ones | Once a socket has failed, a node must answer a request before it is dialled | `browser.test.ts` | One more request for each dial, for four minutes |
| An item stayed in its parcel once its destination's keyspace was dropped | Only `finished` gave it back | So does `no_such_keyspace`. The return uses the parcel up, so it cannot double the item | `transfers::keyspace_is_dropped` | None |
| `ack` after a `gather` that was cancelled or failed acknowledged records that nobody had seen | Their receipts were kept | A refusal returns what was gathered, and a cancelled gathering cannot be acknowledged | `consumers::what_a_cancelled_gathering…` | None |

**What is left.** On such a link a player's own writes still wait behind a large reply, and most time out until it has come. A retry of a step still begins at its first version.
