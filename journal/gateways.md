# Gateways, and three ways in which they were bypassed

**Problem.** A node shares partitions with about 50 others, but visitors, directory lookups and moves make it speak to any. With
960 simulated nodes and direct links, the mean node had 906 connections after a cold start and six seconds of load. Each costs
buffers, and each first contact waits some long round trips for its handshake.

**The design.** Above 96 nodes (`--mesh-limit`), a node keeps one connection to each other zone, and reaches strangers there
through that *gateway*. Peers that go on watching each other open a connection of their own, by *knocking*.

**We guessed wrong** that this would work as written. It passed the small simulator's seeds, which check answers and count nothing.
`edgeward sim --zones` counts every peer and lane that a node has sent to:

| mean connections of a node | 12 zones of 12 nodes | 6 zones of 40 |
|---|---|---|
| no gateways | 144 | 233 |
| as first written | 98 | |
| 1. relay through a gateway that has yet to answer | 86 | |
| 2. knock only after four seconds of watching | 57 | 88 |
| 3. relay through a gateway that is still checking its disk | | 64 |

1. A gateway was used only once it was known to be up. At a cold start nobody is, and everybody has something to say.
2. A move between zones has old and new members watch each other for a second or two, and that opened connections which stay for five
   minutes. At 50 such moves a second the fleet would have been a full mesh again.
3. We next blamed watches that linger on a quiet node. Mending that changed 87.8 to 87.6. Printing the first frame of each link
   showed the cause in a minute: a node that is starting says that it is unwell, so all three candidates for gateway counted as down.

**What they cost**, on 96 real nodes in 24 zones, one run each on noisy machines ([Scale](../docs/scale.md)):

| | gateways | direct |
|---|---|---|
| connections of a node | 75 | 98 |
| server CPU per write, µs | 1,030 | 1,001 |
| visitors' write p99, ms | 248 | 253 |
| far move, p50 / p99 in round trips | 2.45 / 7.0 | 2.38 / 4.1 |
| recovery from a zone's loss, p99 in ms | 1,139 | 823 |
| false alarms a minute | 19 | 0 |

Zones of four nodes leave little to save, which is why the limit is where it is. The slower recovery may be real: a relayed peer
seems down when its gateway stalls, and false alarms lengthen every timeout. The simulator, where nothing stalls, shows no such gap
(704 against 610 ms at 960 nodes, 554 against 706 at 240). It has not been traced.

**What is left.** Connections still grow by about three for each zone. Letting each node of a zone be the way out to only a few others
would end that, for one more hop. It is not built: at 24 zones a node has 120.
