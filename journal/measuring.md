# How the lab measures

A lab that is kind to the system is worse than none. These are the choices that keep it honest, and
the places where the first attempt was not.

## One plan, drawn from the seed

Partitions, moves and faults are all drawn before a run begins, so any machine can say where a
partition's players are at any moment without asking. That makes "in the zone" independent of where
the leader is, and it lets 240 machines run with no coordinator. They exchange only times and
histories. A central driver would have been simpler, but its own delays would be in every recovery time.

Machines follow the first one's clock, and measure how far off they may be, rather than trusting their
wall clocks. Tens of milliseconds of skew would otherwise be a tenth of the 300 ms recovery target.

## What the lab itself costs

It was first run against a stand-in that answered from memory, which leaves only the lab, the SDK,
TLS and the 2 ms link. The machine was busy with other work (load average about 20).

| | |
|---|---|
| the lab at the city's 100,000 requests a second, on 7 threads | 3.9 to 4.5 cores |
| the same at 200,000 puts a second to three nodes | 5.8 cores, 0.7 ms late at p99 |
| median latency, of which 2 ms is the link | 2.8 to 3.1 ms |

The profile was flat: 37% in the kernel, and the lab's own functions about 1% each at most. A site's
requests are spread over many nodes, so nearly each is a packet of its own. Sending on a coarser tick
would batch them, but that wait would count as latency. So the tick stays at 200 µs, shared with the
injected delays, and the lab reports its lateness and its cores beside every result.

On a machine with a load average near 100, the lab ran 5 to 20 s late and `peak` failed on unanswered
requests. It cannot tell its own starvation from a node's silence, and does not try to excuse either.

## Wrong guesses

- **Collection, timed from outside, always took 0 ms.** The lab looked for older intents from the
  moment that a move was answered, and at p99 they had gone by then. That figure could hardly have failed.
  It now comes from the nodes' own histogram, and the count of live intents at the end is the outside check.
- **Filling 8,192 partitions at once was no quicker.** On nine starved nodes, 122 MB of data became 1.4
  to 3 GB of log, with up to 900 elections. Counting proposals showed why: 3,900 writes were proposed
  10,400 more times, as slow commits drew retries and hedges, which made commits slower. Repeated
  Accepts, written again in full, were another 14% of the log. Now a repeated write waits for the slot
  that already holds it (790 MB of log became 565 MB, in two pairs of runs side by side), an acceptor
  writes only what is new, and the lab fills 48 partitions at a time for each client.
- **A probe sent at the very moment of a fault** could reach the old leader before the cut does, and
  report a recovery that never happened. Probes leave 10 ms later, still timed from the fault, and an
  answer from a lost node does not count.

## etcd

With every put sent to its leader, etcd reached 23,500 a second here, on a busy machine. Spreading
the puts over its members did better in two noisy pairs of runs (19,900 against 12,400, and 15,000
against 13,400). So the lab tries both, and compares with the better.

## Zeros that met their targets

A later reading of the lab, which asked of each target how it could be met falsely, found three ways.

- `repair_s` counted a partition as repaired once its zone was back. In a full `zone-loss` the zone is away
  for 65 s, so the target of 60 s could be missed; in a shortened one it could not. Three zones, in which no
  repair is possible at all, reported 6.13 s. Such a partition now counts as infinitely slow.
- Nodes that run elsewhere are not sampled, and so had no elections and used no CPU or memory. Those figures
  are now left out, and a target that names one is missed.
- A reading that took over a second left the next second without a value, which the means took for zero.
