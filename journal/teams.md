# Teams, or scattered groups

**Problem.** A partition takes about two writes a second, so all batching is across partitions, and works only if they share peers.
Groups drawn from a few fixed *teams* should make dense frames. Scattered groups should repair sooner, since more nodes share the work.

**Options.** All three were built.
- *Scattered*: each partition has its own order of a zone's nodes (commit 85574e1, removed in the next).
- *Teams that drift*: a partition is created on its leader's team. A move inside the zone swaps in only the heir.
- *Teams that hold*: under 1 MB, a partition moves to its heir's whole team (commit eee51e6, removed in 4778a56).

**Simulated**, with 3 zones of 40 nodes at the fleet's 940 writes a second for each node, and frames gathered for a millisecond:
`edgeward sim --zones 3 --partitions 100 --writes 940 --seconds 2 --aged`. Aged means that every partition has moved once in its zone,
which takes the fleet about a quarter of an hour.

| for each node | new teams | aged, hold | aged, drift | scattered |
|---|---|---|---|---|
| frames a second | 4,638 | 4,742 | 8,451 | 9,865 |
| connections | 51 | 51 | 69 | 118 |
| peers watched | 48 | 49 | 64 | 115 |

The first column is from a run without `--aged`, with 417 partitions a node.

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

**Choice.** Teams that drift. Holding them keeps all of the gain, but a move inside a zone then copies up to three replicas, or six for
`regional`, three of those over the long link, and a move should copy as little as it can. So expect a cluster with large zones to cost
more after an hour than [Scale](../docs/scale.md) shows. Regrouping a partition in the background, once it has stayed put, might give both.
It is not built.
