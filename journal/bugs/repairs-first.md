# On one core, repairs lose the race against the next lost disk

**This is still open.** After the first attempt, three of five full runs still lost partitions. No full run of [the second](#the-second-attempt) was recorded, although this page once said that some had passed.
[The later runs](repairs-and-slow-starts.md) lost partitions too.

**How it showed.** `chaos` on one core [sometimes lost partitions](../one-core-with-matches.md), and more readily beside a loop that took a sixth of that core: 20 were stuck after 680 s.
In each, a zone had lost two disks about 60 s apart, and the floor still named the first.

**Causes.**

- A node turned clients away only with a timeout margin of 720 ms, and only for a disk that was known to be gone. A copy in doubt did not count, and forwarded requests got in anyway.
- An election's timeout grew with the margin, and doubled twice. A partition that was one disk from its end waited up to 32 s for its next attempt.
- The repair of a disk in doubt waited for every snapshot, for up to 20 s, and then began again. Only a disk that was gone was replaced by an empty member after a second.

**Fix.** A partition is *endangered* if it names a disk that is gone or in doubt, and still has the disks to elect. A node that has such replicas, and has lately stood still again and again,
refuses all requests but those for the directory and the registries, and starts no routine move. An endangered partition that has its voters tries again after two round trips, and never backs off.
A campaign keeps its usual time, since giving it up would only throw its promises away. A disk in doubt is replaced as quickly as one that is gone.

**Tests.** In the simulator's `starvation` and `repair`, one story for each cause.

**Cost.** A node that is short of CPU refuses requests as `overloaded` for as long as a repair takes. In `chaos` on a shared core, a node did so for a quarter to two fifths of the time.

## Runs

All are of seed 7005 for 900 s, with extra logging, on a machine whose other cores were overloaded. That made the one core slower from run to run.

| code | core | CPU for each write | unavailable afterwards |
|---|---|---|---|
| refusals and timeouts, before the [Restart rule](../../docs/internals/protocol.md#restart) | a sixth taken by a loop | 4.9 ms | 0 |
| with that rule (`120af81`) | whole | 13.4 ms; 11.4 ms; 5.4 ms; 70 ms | 0; **11**; **2**; **218** |

In the run that lost 11, `local` partitions were repaired in about 30 s, but some `regional` ones still named three lost disks after 70 s. One node had 28,000 messages
in its backlog, 20,000 of them collections, and both survivors of a group often campaigned at once.

The run that lost 2 had short backlogs. Both partitions seem to have been changing zones when a disk fell into doubt, and could not elect for 28 s, while an intent in the other zone had no quorum.
Restarts of their own zone's nodes took most of the next 40 s. They began a repair in the gap, and a second disk went 68 s after the first. The logs count partitions and do not name them, so this is an inference.

**The test that was expected to fail** is now `starvation::a_starved_zone_replaces_a_disk_before_it_loses_the_next`. Its nodes get one turn in 600 ms, and 1,500 partitions took over two minutes to replace a disk.
It charges every step of background work 6 ms, which overstates the cheap ones, so it shows the outcome and need not show the cause that matters most on a real core.

## What did not help

`efc9cae` put the endangered partitions' elections and messages ahead of all others, and gave the first successor its usual head start again. We stopped both of its runs at about 600 s.
In both, repairs took over 70 s where they had taken 20 to 40, and one had lost dozens of partitions. The machine was at its busiest then, so that proves little. But the logs show a flaw:
a node whose backlog is long begins one election in a turn, and the messages that now waited kept it long. With two turns a second, 900 endangered partitions stayed in the queue. We reverted it.

## The second attempt

Each node logged, every 3 s, the state of each replica whose floor named a lost disk, and counted its messages. `perf` showed where the core went.

**Causes.**

- **Repairs came first only on the node that was behind.** That was a quarter of the time. Its peers went on creating matches, moving partitions and electing idle ones, all of which
  is work for their groups' other members. The core did about 14,000 elections and handoffs a minute, of which the lost disks needed about 6,000.
- **A starved node's repairs got almost none of its time.** The scheduler's quantum ended at 40 ms although turns were 600 ms apart, 256 handoffs at once mostly waited, and the floors that end a repair came last in the backlog.
- **Looking for work took the place of doing it.** Peers came and went so often that one sweep followed another, at 9% of the core. Each asked the registry again about every overdue match,
  and each handoff was planned anew in every turn, at 2 to 4%.
- **Handshakes took 8 to 10% of the core.** A node starts every two seconds in `chaos`, and shakes hands with every peer before it can vote. Both the keys and the key exchange were P-384, by the libraries' defaults.
- **The second kind of loss.** The logs confirm the inference above. The slowest `local` partitions had declared a move to another zone just as both zones lost a disk. A lost disk is only silent
  for its first seconds. Each attempt then needed four particular nodes at once, and took 30 to 42 s to get them.

No one function was to blame: the nodes' own logic had a third of the core.

**Fix.** [docs/flow-control.md](../../docs/internals/flow-control.md#rationing) has the rules. A node that is short of CPU also rests between two sweeps, and between two plans of a handoff, for half of its timeout margin.
Nodes' keys are P-256, and the key exchange is X25519, which are as strong as the cipher that they were already using. No quorum rule changed.

**Tests.** In `starvation`, the one above, and one story each for the peers, the idle elections and the move. The spacing of sweeps, plans and publications, and the curves, only save CPU and have no test of their own.

**Cost.**

- Nodes that are short of CPU refuse clients for a peer's repairs too. `chaos` on one core serves about 40 of its 4,000 writes a second.
- Meanwhile an idle partition may have no leader, so its keys expire later, and the directory's hints are older.
- A starved leader does not move a partition to other members while any old or new one is down.
- Nodes' keys and sessions have 128 bits of strength instead of 192. The wire format is 9.

**What did not help.** Naps of 30 ms between a starved node's turns, to batch its frames, gained nothing that we could see.
