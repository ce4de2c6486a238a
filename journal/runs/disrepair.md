# Why `disrepair` misses its p99

[Its first run](../lone-messages.md) had a degraded p99 of 129 ms against 15, and writes of just over a second long after the faults. **It still misses.**

These are single runs with seed 71 on 32 cores, just after [placement was mended](../leaders-at-rest.md). None failed a request or a check.
Cells are the p99 of `local` writes in ms, outside each fault's first second.

| | as written | with `--data /dev/shm/lab` | three zones, with half of the load, partitions and moves |
|---|--:|--:|--:|
| before any fault | 20 | 11 | 12 |
| a node dead in each zone | 256 | 18 | 22 |
| after each restart | 106, 274 | 68, 34 | 25, 23 |
| after each kill | 62, 73 | 55, 31 | 26, 28 |
| after the wipe | 226 | 39 | 377 |
| cores that the nodes use, first and last | 18, 22 | 18, 23 | 11, 14 |
| the hypervisor's percentage | 0.1 | 0.0 | 1.0 |

## The p99

- **Most of it goes with the disk that 54 nodes share.** In memory the worst phase falls from 274 to 68 ms. In the three worst phases on disk, half or more of the p99 passed in the client, before a write's last attempt. We did not trace those bursts further.
- What is left in memory is on links, in replication and in the lab itself, while the nodes and the lab take 27 of the 32 cores.
- The same load takes a quarter more CPU by the end. We think that this is the [drift of teams](../teams.md): a repair scatters a group until it next moves, and spare nodes begin to sync and send.

## The writes of a second

The simulator showed such writes with the same faults on 27 nodes, so they need no starved machine. A move or an election inside a zone is not told to other zones.
So a hint there can name a leader that died a minute ago. A node that does not monitor that leader, as after its own restart, sends it the request and allows time for TCP and TLS.
It tries the next member 0.85 to 0.92 s later. It then remembers the death.

That delays visitors, moves between zones and lookups, and so hardly the `local` p99. It is a [known issue](../../docs/known-issues.md#others). We weighed two cures, and built neither:

| | against |
|---|---|
| Prefer a member that is known to be up. | After a restart none is. |
| Try the next member after two round trips. | A live stranger needs three, so each first contact would send the request twice. |

It is not the only cause. The slowest write of a phase took up to 3 s on disk, and we have not explained those.

## What we guessed wrong

We suspected that a restart, which holds up the lab's later faults, had pushed a kill out of its grace. Stopping and starting a node took 4 to 10 s of the 10 s allowed,
but no kill in these runs was over 8 ms late. The report now includes kills in `fault_lateness_max_ms`.

Two earlier runs printed each slow write from the load's own threads, and are left out. One failed a request. In the other, syncs stalled for 1.4 s in every zone, the lab fell 5 s behind while it printed 1.4 million lines,
and 2.5 million requests failed. We blame the printing, but have not repeated such a stall without it.
