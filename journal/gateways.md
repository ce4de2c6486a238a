# Gateways, and three ways in which they were bypassed

**Problem.** A node shares partitions with about 50 others, but visitors, directory lookups and moves make it speak to any. With
960 simulated nodes and direct links, the mean node had 906 connections after a cold start and six seconds of load. Each costs
buffers, and each first contact waits some long round trips for its handshake.

**The first design.** Above 96 nodes (`--mesh-limit`), a node keeps one connection to each other zone, and reaches strangers there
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

**What they cost**, on 96 real nodes in 24 zones, before exits, in one run each on noisy machines:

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

## Exits

With a gateway of its own in every zone, a node's connections still grew by about three for each zone, and the busiest had 1,511
at 5,000 nodes. Now it has its own only in the two nearest zones, which take over its zone's load after a failure. For each other
zone, one node is the whole zone's *exit*. That costs a stranger's frame one more hop, inside the zone.

| simulated, in zones of 40 nodes | 480 nodes | 960 | 2,400 | 5,000 |
|---|---|---|---|---|
| connections, mean / most, with a gateway in every zone | 85 / 139 | 120 / 204 | 226 / 899 | 428 / 1,511 |
| with exits | 61 / 90 | 62 / 94 | 64 / 105 | 70 / 116 |
| recovery from a zone's loss, p99 in ms, before | 896 | 816 | | |
| with exits | 897 | 855 | 837 | 816 |

The two larger figures of the first row are from older code, and the directory was made to [grow with the cluster](directory-size.md)
at the same time. On 96 real nodes in 24 zones, connections fell from 75 to 41, and visitors' write p99 went from 248 to 262 ms, in
runs on different machines and at different loads.

A whole zone now depends on one link for each distant zone. So an exit watches its gateway closely, and gives it up after 260 ms where
it used to be 3.5 s. The candidates for gateway were neighbours in the zone's list, and so shared a site; they are now a third of the
list apart.

**Where it stops helping.** With eight times the fleet's moves for each node, on starved machines, 120 nodes had 90 connections each.
Our guess is that the watches of one move after another run together, and so count as lasting.

**Not built: forgetting strangers.** A node keeps a small entry for every other. Part of it is the sequence numbers that stop a repeated
frame from being served twice, which can never be dropped, and visitors fill a table that starts empty within minutes. Only their queues'
spare room is now given back.
