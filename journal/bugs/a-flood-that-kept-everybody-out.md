# A flood of stalled handshakes kept everybody out

**Who found it.** A model that read [the lobby](../crowds.md#the-lobby).

**How it showed.** A stalled handshake keeps its place for 3 s, so the pool takes 683 of them a second. Any faster flood from three addresses or more made the line longer than a client's 5 s. Then no client got in at all.

**Cause.** There was one line, oldest first.

**Fix.** The line has ranks: a ticket of a connection that showed a token, an address that has shown one, an address with few connections, and the rest. A rank whose oldest has waited 4 s serves its newest, so even strangers at the flood's address get their share.
A ticket is issued before any token is seen, so a stranger gets one too. It begins with a mark, which counts only once its connection has shown a token, and only once. Finding it takes no cryptography.

| not built | why |
|---|---|
| Less than 3 s for a handshake while many wait | An honest crowd on a busy node would close each other's handshakes again |
| Regulars skip the line | So would a crowd that returns |

**Tests.** The last three of `lobby::tests`.

**Cost.** A ticket is 16 bytes longer. The marks take about 1 MiB after 50,000 connections. A hello whose second packet is late waits 20 ms.

## What is left

A client with no ticket, at the flood's address, [cannot be told from it](room-for-the-modest.md#what-is-left). Nor can one at a new address from a flood that has thousands. Its chance at each try is 683 a second over the flood's rate.
A node forgets all marks when it restarts. Whether a client resumes its session is up to its TLS library.
