# Three copies over the long link, or one

**Problem.** A `regional` write goes to three replicas in a second zone, so the same bytes cross the dearest link three times.

**Options.** Send to *each* replica. Or cross *once*, to a replica that passes the message on inside its zone (commit 842f54f, removed
in the next). That covered writes and the confirmations of reads. Votes still came straight back, and a leader turned to another
replica once it judged the passing one to be down.

**In the simulator** (`--example crossing` at that commit): three zones of three nodes, 40 ms apart, each leader with the city's 480
`regional` requests a second, half of them 200 B writes. Beats are left out. Figures are from three seeds of about 28,800 writes each.

| | to each | once |
|---|---|---|
| bytes per write, between zones | 1,351 | 655 |
| bytes per write, inside zones | 942 | 1,649 |
| frames per write, between zones and inside | 10.3 and 8.0 | 6.9 and 11.4 |
| write p99, no loss | 43.6 to 44.0 ms | 43.8 to 44.2 ms |
| p99.9, with 0.1% of frames lost | 44 ms | 85 to 110 ms |
| p99, with 1% lost | 44 ms | 109 to 117 ms |
| one far replica goes silent: writes over 55 ms, of about 1,400 in the next 2 s | 0 | 122 to 127 |
| the slowest of those 1,400 | 45 ms | 932 to 954 ms |

A lost frame here waits for the leader to resend it. TCP would usually be quicker, but needs a long round trip at least.

**On real processes:** `peak` cut down to three zones of three nodes at the city's load per node, 12 s, disks in memory. The machine's
load average was about 150, so each pair ran *at the same moment*, at raised priority. Cells are to each / once.

| share of `regional` | `regional` p99 over the round trip, ms | CPU per write, µs | frames per write |
|---|---|---|---|
| a quarter, as in the city | 15.8 / 18.7 | 322 / 316 | 3.41 / 3.03 |
| a quarter | 21.4 / 30.5 | 331 / 341 | 3.21 / 2.91 |
| all | 16.4 / 22.7 | 330 / 323 | 3.95 / 3.58 |
| all | 25.6 / 33.5 | 329 / 350 | 3.44 / 3.02 |

**Choice.** To each. Crossing once halves the bytes on long links, but adds 3 to 9 ms to a p99 that has 15 ms to spend, and it gives up
what a quorum is for: with three copies, one lost packet or one dead node is not even noticed. With one, it stalls every write of that
leader, for up to a second if the node has died. The second zone's failures would become the first zone's outages.

**Wrong guesses.** We expected a third of the bytes and got half, because votes and headers still cross three times. We expected less
CPU, and there was no difference: the frames saved on the long link mostly reappear inside the zone, where they are not batched for 2 ms.

**When to look again.** Where bytes between zones are what costs, or values are large: the saving then nears two thirds. Crossing *twice*,
to a quorum, and passing on only to the third replica, would keep the latency and save up to a third. We did not build that.
