# A player's reads cost it nothing, and had a server's scans refused

**Found by** a tester.

**How it showed.** A player scanned 10,000 keys with an `at_least` that was too high, within its rate. About half of a server's scans of another partition were refused.

**Cause.** A read was charged by the size of its reply, which was a short error. The page had been read, sent, and renewed three times. Hanging up, or a call that timed out on its stream, was as cheap.

**Fix.** A player is charged for the keys and changes that were read, as the answer reaches the frontend, whatever becomes of it.
A read buys no renewal of a version that it would not take, and a leader looks at its version before it reads its own state.
Charging in advance by `limit` would have missed one large value, and overcharged every scan of a small partition.

**Test.** `player::tests`, `players::a_player_that_hangs_up_pays_for_what_was_read`, and `a_read_of_a_version_that_does_not_exist_buys_no_renewal` in `nearby`.

**Cost.** A task for each of a player's unary reads. A form that was left is [mended too](a-timeout-that-made-reads-free.md).
