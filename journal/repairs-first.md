# On one core, repairs lose the race against the next lost disk

**This is still open.** Three causes are fixed, and three of the five full runs since then lost partitions.

**How it showed.** `chaos` on one core [sometimes lost partitions](one-core-with-matches.md), and more readily beside a loop that took a sixth of that core: 20 were stuck after 680 s.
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
| refusals and timeouts, before the [Restart rule](../docs/protocol.md#restart) | a sixth taken by a loop | 4.9 ms | 0 |
| with that rule (`120af81`) | whole | 13.4 ms; 11.4 ms; 5.4 ms; 70 ms | 0; **11**; **2**; **218** |

In the run that lost 11, `local` partitions were repaired in about 30 s, but some `regional` ones still named three lost disks after 70 s. One node had 28,000 messages
in its backlog, 20,000 of them collections, and both survivors of a group often campaigned at once.

The run that lost 2 had short backlogs. Both partitions seem to have been changing zones when a disk fell into doubt, and could not elect for 28 s, while an intent in the other zone had no quorum.
Restarts of their own zone's nodes took most of the next 40 s. They began a repair in the gap, and a second disk went 68 s after the first. The logs count partitions and do not name them, so this is an inference.

**The test that is expected to fail** is `starvation::known_issues`. Its nodes get one turn in 600 ms, and 1,500 partitions take over two minutes to replace a disk.
It charges every step of background work 6 ms, which overstates the cheap ones, so it shows the outcome and need not show the cause that matters most on a real core.

## What did not help

`efc9cae` put the endangered partitions' elections and messages ahead of all others, and gave the first successor its usual head start again. We stopped both of its runs at about 600 s.
In both, repairs took over 70 s where they had taken 20 to 40, and one had lost dozens of partitions. The machine was at its busiest then, so that proves little. But the logs show a flaw:
a node whose backlog is long begins one election in a turn, and the messages that now waited kept it long. With two turns a second, 900 endangered partitions stayed in the queue. We reverted it.

## What is left to try

- That order, with a long backlog holding back only the elections that can wait.
- The backlog gets at most 20 ms of a turn, although a starved node's turns are 600 ms apart. With the scheduler's quantum raised from 40 to 300 ms while repairs
  come first, the simulated repair took 43 s. That has not run on real processes, where longer turns may cause false alarms, so it is not in.
- Neither an election's timeout nor a leader's backstop allows for the time that a message waits in its receiver's backlog.
