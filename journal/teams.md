# Teams, or scattered groups

**Problem.** A partition takes about two writes a second, so all batching is across partitions, and works only if they share peers.
Groups drawn from a few fixed *teams* should make dense frames. Scattered groups should repair sooner, since more nodes share the work.

**Options.** All four were built.
- *Scattered*: each partition has its own order of a zone's nodes (commit 85574e1, removed in the next).
- *Teams that drift*: a partition is created on its leader's team. A move inside the zone swaps in only the heir.
- *Teams that hold*: under 1 MB, a partition moves to its heir's whole team (commit eee51e6, removed in 4778a56).
- *Teams that gather*: a move swaps in only the heir. After 30 s there, a partition under 1 MB is given to the heir's team.

**Simulated**, with 3 zones of 40 nodes at the fleet's 940 writes a second for each node, and frames gathered for a millisecond:
`edgeward sim --zones 3 --partitions 100 --writes 940 --seconds 2 --aged`. Aged means that every partition has moved once in its zone,
which takes the fleet about a quarter of an hour.

| for each node | new teams | aged, hold | aged, drift | aged, gather | scattered |
|---|---|---|---|---|---|
| frames a second | 4,638 | 4,742 | 8,451 | 4,681 | 9,865 |
| connections | 51 | 51 | 69 | 73 | 118 |
| peers watched | 48 | 49 | 64 | 48 | 115 |

The first column is from a run without `--aged`, with 417 partitions a node. Connections are all that were ever used, so gathering is
charged with those that its copies opened. A server closes them after five to ten idle minutes.

**On real machines**, the same 120 nodes at a fifth of that load, on six machines that both variants kept about 70% busy. The busiest
site goes silent, and is replaced after 20 s. One run each; both passed the checks.

| | new teams | scattered |
|---|---|---|
| frames per write | 10.9 | 13.9 |
| server CPU per write, µs | 1,019 | 1,028 |
| `local` write p50 / p99, ms | 10.6 / 132 | 21.4 / 231 |
| false alarms a minute | 0 | 1,230 |
| recovery p99, ms | 438 | 1,036 |
| from the start of repair until the last one, s | about 2 | about 12 |

CPU is equal because the machines had no more to give: the extra frames show as latency.

**We guessed wrong** that scattering would buy quicker repair. With partitions of 10 KB, about 4,200 were repaired in two seconds by
their teams alone, and the scattered cluster was slowed by its own false alarms. It should win once copies are bound by the 24 MB/s that
a node may send, at a gigabyte or so for each node. That was not measured.

We also took teams for a lasting state. They are not: **after one move each, nearly three quarters of the gain is gone**, and no run of a
few minutes shows it.

**We first chose teams that drift**, because holding them makes a move inside a zone copy up to three replicas, or six for `regional`,
while its caller waits. Real machines then showed what drift costs. These are 120 nodes at the fleet's full load, 112,500 writes a second,
on eleven machines that new teams keep three quarters busy. Moves ran at 10,000 a minute for 190 s before 30 s were measured, so that about
half of the partitions had moved. One run each, with one seed; both passed the checks.

| | drift | gather |
|---|---|---|
| frames per write | 6.1 | 4.3 |
| server CPU per write, µs | 330 | 304 |
| `local` write p50 / p99, ms | 46 / 1,139 | 19 / 57 |
| needless elections | 23,635 | 109 |
| failed requests | 320 | 0 |

With new teams and the fleet's rate of moves there were 4.2 frames per write. The extra frames pushed the machines over the edge, and the
false alarms that followed scattered the groups further. On machines with room to spare the gap would be far smaller. The second build
also had [exits](gateways.md#exits), which three zones do not use.

**Choice.** Teams that gather. A move still copies as little as it can, and a partition that moves on within 30 s is never copied twice.
The price is one more handoff for most moves, in the background. Each arrival is looked at only once, so gathering cannot fight repair or
the filling of an added node. For the same reason, groups that a failure or a repair has scattered stay so until they next move.
