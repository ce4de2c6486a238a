# Connections that have not authenticated

## The problem

`--max-connections` counted every accepted socket, and an idle one kept its place for 10 s, or for 30 s more after a TLS
handshake. Anybody who could reach the port could therefore lock out new clients and health probes. The peer port stopped
accepting while 2,048 handshakes were open, and the monitoring port had neither a limit nor a deadline.

We reproduced it with an attacker that holds idle connections and replaces each one that the node closes, beside an honest client that
connects, shakes hands and asks for the status, over and over for 7 s. The demo's nine nodes shared one core, at `--max-connections 300`.
Other work kept the machine busy, and the old binary was a release build and the new ones were not, so the times are rough.

| the attack | `882a4c8` | now |
|---|---|---|
| 1,000 from another address | 1 of 130 requests served | 158 of 158 |
| 1,000 from the client's own address | 0 of 71 | 137 of 137 |
| 5,000 from the client's own address | not run | 14 of 14, the slowest in 0.8 s |
| 5,000 from as many addresses | 0 of 48 | 6 of 6, the slowest in 3.0 s |
| 5,000 on the peer port, from the dialler's own address | the slowest hello took 4.9 s, and a peer gives up at 5 s | 1.0 s |

## The decision

Each port has a pool for such connections, and `--max-connections` is checked at a connection's first valid token. The pool replaced the
client port's handshake timeout, its 30 s timer and its separate server for refusals, and the peer port's semaphore and timeout.
[The limits](../docs/reference/limits.md#before-a-connection-has-authenticated) give the numbers.

**A full pool closes its oldest connection, and never refuses the newest.** We argued this and did not build the alternative. If a
pool refuses newcomers, an attacker needs only to keep it full. If it evicts, the attacker must open 2,048 connections in the time
that an honest client needs for one handshake.

**The limit for an address is not strict.** Players behind a carrier's NAT, clients behind a proxy and the lab on loopback all share one
address. So an address may exceed its 256 for 5 s while there is room, and its connections go first when there is none. Among addresses
under the limit only age counts. Evicting from the fullest address would let an attacker with one connection from each of many
addresses single out any honest address that has two.

## What we got wrong

- **The first deadlines were 2 s beyond an address's limit and 5 s for all.** They failed honest bursts. Of 2,000 connections that one
  starved Python process opened at once, 799 were served, against 2,000 before. With 5 s and 10 s, 1,478 were. That client needs over 10 s
  for them all, and we accept the rest of the loss, since an SDK gives up a dial after 5 s anyway. With a Go client, 500, 2,000 and 4,000 at once
  were all served before and after, and of 8,000, 7,236 before and 7,362 after, within 20 s.
- **Accepting as fast as possible evicted honest clients.** Under 5,000 connections from the client's own address, 7 of 11 requests
  were served, and under 5,000 addresses 8 of 11. Accepting is so much cheaper than a handshake that the pool can turn over before a handshake
  has had its few turns on the thread. Once the listeners yielded after about 16 connections, it was 14 of 14 and 6 of 6. The flood now waits in the
  kernel's backlog, which we raised to 4,096, and so does the honest client: its median rose from 0.15 s to 0.47 s.

## What remains

A flood that turns the pool over within one handshake still defeats a client at the same address, and an attacker can still spend the node's CPU on TLS
handshakes. Both need a firewall, and an alert says when evictions last.
