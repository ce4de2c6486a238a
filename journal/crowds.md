# Crowds: a lobby, one socket, and pushed watches

## The problems

They were measured at `871cc16f`, with plain TLS and WebSocket clients beside a few hundred writes a second.

| what | how it showed |
|---|---|
| A crowd that reconnects kept itself out | Of 5,000 clients that came within a second, the last got in after 27 and 40 s, with 64,000 and 97,000 failed attempts. The [pool](unauthenticated-connections.md) closed its oldest for each newcomer, which is the handshake nearest its end. |
| A zone held one node's worth of players | Every SDK connected to every node. A player took 74 KiB, and 20,000 open files left room for 10,972. |
| A watch was a long poll | 5,000 watchers of 20 writes a second had a p99 of 672 ms, all on the node's thread. Each step spent the player's rate, so 47 of its own 150 writes were refused. |

## The lobby

| option | why not |
|---|---|
| Stop accepting while the pool is full | The kernel's queue is first come, first served, so one host's idle sockets would keep everybody out. |
| One large pool | A stranger past its handshake can hold 100 KB, and under overload all handshakes would end late together. |
| **Accept all, and let them wait before any cryptography** | chosen |

The lobby is a second pool, with the old rule, since closing a connection there wastes nothing. A silent socket never leaves it. A handshake has 3 s before a newcomer may close it.
The price is that stalled handshakes from many addresses delay others by 3 s for each 2,048. The lobby has the open files that clients are not using, which also freed 7,600 of 20,000 for them.

With the node on one core, the 5,000 got in after 3.8 s with no failed attempt. The node still gave up 38 leaders, so the threads for handshakes now have a niceness of 5.

**Which thread.** Choosing by protocol was simplest, but Go's players speak HTTP/2 and TypeScript's servers WebSocket. So every connection begins at the doors, and a server's token moves its socket and tasks to the node's runtime.

**One socket** is the node's word, in the topology, so that no game has to set an option. We first thought of making each node a tier of its own. Every player would then have dialled its dead node twice a second, and all would have rushed back to it.

## Pushes

| option | why not |
|---|---|
| Keep single steps, and answer them from the node's copy | Each change would still cost a read and a round trip, in which a phone hears nothing. |
| Subscriptions with credit and cancellation as messages of their own | Four dispatchers would need a second kind of call, with its own retries. |
| **A step with credit, which has several replies and lasts 5 s as before** | chosen |

Deadlines, retries and failover are those of any call, nothing needs cancelling, and a node that ignores `credit` is still right. The price is one round trip without pushes every 5 s.

A subscription is for a partition *and a prefix*. One for the whole partition would pull all of a busy partition across zones for one narrow watcher, and each prefix would need its own encoding anyway.
It steps only when a watcher has had everything. Stepping by itself, it would run away from a lone watcher that is far behind, and everything would be fetched twice.
A watcher outside its range asks the leader, so `changes_gone` and restores need no new rule. It gives no progress mark unless it has lately had an answer, or a node that is cut off would keep its watchers.

## What `crowd` showed

These runs had 18,000 players for 20 s, three cores for each node and three for all clients, disks in memory, and no link-time optimisation. The rest of the machine was full of builds.
Every raider got every write once and in order, through the kill too.

| | runs | KiB a player | delivery p99, ms | write p99, ms | back in, p99, s |
|---|---|---|---|---|---|
| as first built | 3 | 36.4 to 36.7 | 171 to 315 | 10.4 to 13.3 | 18 to 22 |
| channels of one slot, our own frames, and only woken parts polled | 2 | 26.4, 26.7 | 220, 252 | 15.5, 12.3 | 31, 28 |

The two threads at the doors were full in every run, so a delivery cost them 20 µs or more, of which over a third was the kernel's. The rest of the profile is flat, and looks like cold memory.
Polling only what was woken took the user's share from 66% to 62%, which these runs cannot tell from noise. The 10 KiB were the WebSocket library's buffer and tokio's blocks of 32 slots.
The next step would be one task for each socket, with no call inside the process.

**The key exchange.** We took the slow reconnection for a starved accept loop, then for the lab's checks of certificates, and then for the lab's order of groups. The cause was in the nodes:
the TLS library ranks P-384 first whatever order it is given, and asks a client that began with X25519 to begin again. Peers paid that too. A node now offers only X25519 to whoever has it.
That, and freeing a quiet player's channel, came after the runs above.

**With quiet cores.** At `cdc00dce`, with three cores a node, two runs gave 24.7 and 24.3 KiB, deliveries of 131 and 170 ms, and a return in 4.9 and 6.0 s. A delivery cost 17 µs, 31% of it in the kernel.
Counting live allocations by size showed 4 KiB in TLS's read buffer, which only its unbuffered interface could free, and 3.4 KiB in two futures. A quiet socket now keeps no read buffer of
its own and no idle timer, and its futures are smaller. Those were measured only together. Three runs of the scenario itself, for 25 s with 18,000 players, at `40b68412`:

| the host withheld | KiB a player | delivery p99, ms | write p99, ms | back in, p99, s |
|---|---|---|---|---|
| 7.5% | 23.3 | 127 | 19.5 | 3.3 |
| 0.02% | 23.5 | 69 | 10.6 | 2.7 |
| 0.02% | 23.2 | 52 | 11.1 | 2.8 |

Delivery still misses its 50 ms. At 17 µs each, 5,000 take three threads 28 ms, after the write's own 10. One task for each socket is still the next step.

**A bug of ours.** A subscription's first step left only when its watcher was first polled, and so after the calls that followed it on the socket. A write could then come before the
partition had begun to keep changes, and the watch got `changes_gone`. The browser's test found it.

## Erased values

A token that was made after a deletion could watch from before it. Dropping the history at a deletion would cost every lagging watcher its last changes, and a finished match its result.
So the history keeps the times of its deletions, and the node compares them with the token's `iat`. A subscription may not have heard of a deletion yet, so it gives a token only changes that arrived after it was made.
A token without `iat` counts as old. Counting it as new would break the watches of every login service that leaves it out.
