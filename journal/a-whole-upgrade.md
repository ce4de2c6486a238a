# A whole upgrade under load

## The problem

`upgrade` had run only for half a roll, with a write p99 of 61 ms against a target of 30. Nobody had looked where the slow writes fell.

## Two whole runs

Each is one run of `22d05d7f` for 300 s, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The lab was patched to print each restart's times,
and a thirteenth of the `local` writes that took over 30 ms. Each has 56 restarts and 30 million checked operations, with no violation.

| | 54 nodes on one disk | disks in memory | target |
|---|---|---|---|
| what the hypervisor took | 2.3% | 0.05% | |
| failed requests | 0 | 0 | 0 |
| `local` write, p50 / p99 / p99.9 | 14.0 / **41** / 83 ms | 8.8 / 17.7 / 38 ms | p99 under 30 |
| p99 of each tenth | 33 to 49 | 12 to 22 | |
| elections | 0 | 5 | |
| a stop, at most | 4.9 s | 6.5 s | |
| a start, at most | 9.0 s | 5.3 s | |
| the roll ended late by | **9.5 s** | 3.9 s | under 5 |
| moves that failed or were not followed in time, of about 8,500 (not traced) | 26 | 18 | |

Where the writes of over 30 ms were, in thousands:

| | share of the sites | one disk: while it stops; while it starts; after | in memory |
|---|---|---|---|
| the restarted node's site | 1 of 18 | 16; 17; 1 | 4; 2; 1 |
| the rest of its zone | 2 of 18 | 29; 54; 3 | 5; 2; 1 |
| other zones | 15 of 18 | 81; 141; 7 | 11; 13; 0 |

## What we conclude

- **A gentle stop does hand over.** Nodes that led up to 1,900 partitions left with no election on the disk, and five in all in memory.
- **The miss is mostly the shared machine's.** Two thirds of the slow writes were in zones whose `local` groups have no member on the restarted node.
  The second run lacked both the disk and the hypervisor's share, so it does not tell those two apart.
- **A restart's own cost comes in the first half second after SIGTERM.** Its zone then has three to seven times as many slow writes as later in the restart.
- **Starts are slow because a gentle stop saves nothing.** One busy node replayed a million records, and nodes that led nothing served again within 0.6 s.
  A checkpoint while leaving would shorten the time for which groups are a member short. We have not built it.

## The lab

It restarted the next node as soon as the last one served, and never asked `can-stop`. Now each zone has a loop of its own that asks, as in the runbook.
The planned times and the targets are the same. A slow zone no longer makes the next one late, so the lateness of every restart now counts, and not only that of the roll's end.
The runs above are of the lab before this change. `rolling-restart` still does not ask.
