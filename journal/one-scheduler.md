# One scheduler for background work

## The problem

A shard has one thread for clients' requests and for everything else: elections, timers, sweeps, repairs,
snapshots, checkpoints, eviction and scrubbing. Each of those had a count of how much one turn might do. A turn took 64 of a storm's
messages, began 16 pre-votes, swept 512 partitions, and evicted 32 states.

Each count was a guess at how fast the machine is, and each had failed on a slower one. A starved node takes few
turns, so a fixed amount for each turn starves the work too. We had mended that three times, each time with
a second count: 2,048 more messages once they were 500 ms old, 512 evictions once the cache was 16 MiB over,
and a checkpoint step that grew with the log. Timers and sweeps also had a table of weights.

## Options

| option | verdict |
|---|---|
| Keep the counts, and scale them by the length of the last turn | Not built. It keeps every count, and one message can cost a hundred times another. |
| A fixed time for each turn | Not built. It has the old fault: a node that takes few turns does little background work. |
| **A share of a time that is measured** | Chosen: `shard/src/scheduler.rs`. |

Each class of work offers a small step, and says whether it has more. In a turn, a class takes steps for its
share of a quantum. The quantum is 1 ms. While work is left over, it is instead the time that went on everything else since the
last turn, up to 40 ms. A class therefore keeps its share of the thread under any load.

The core still reads no clock. The driver passes a stopwatch to `Node::flush`, which only the scheduler sees. The
simulator's stopwatch gives each step 2 µs, 100 µs or 5 ms, by the seed. So its seeds now cover nodes that finish everything in one turn, and
nodes that take one step of each class.

What remains to be chosen is nine shares, the quantum's two bounds, and the 16 items of a step. None of them depends on the
machine. We set the shares by judgement, and have not tuned them. Rates that protect a disk or a link, such as the pace of
snapshots, stay with their classes.

## Results

Three runs of each commit, in turn, on one 32-core machine. Its hypervisor took 15 to 22% of the cores' time, so the figures
compare the commits and say little about the targets.

| | counts, `3431822` | shares, `ce30750` |
|---|---|---|
| `zone-loss --duration 50s`: recovery p99, ms | 1,786, 1,671, 1,384 | 1,188, 1,253, 1,122 |
| the slowest recovery, ms | 2,146, 1,876, 1,794 | 1,384, 1,507, 1,311 |
| bystanders' write p99, ms | 258, 279, 76 | 102, 281, 107 |
| failed requests | 345, 3,020, 442 | 350, 11,618, 370 |
| repair, s | 23.7, 24.1, 23.7 | 25.6, 23.7, 25.4 |
| `chaos --duration 30s` on one core, seeds 1 to 8: runs that passed | 24 of 24 | 24 of 24 |
| its writes a second, the mean of the eight | 549, 509, 655 | 331, 585, 618 |

Recovery is about a quarter quicker, and the worst new run beats the best old one. The other rows overlap. The
worst run has more failed requests, and the worst starved run has fewer writes, than before. We have not traced either.

## What failed

The new order of work broke two stories, and both showed faults that were older than the scheduler.

- **A repair could be started again for ever.** A leader that suspected its only other voter declared its repair anew
  each second, and so discarded the votes that were on their way. With a longer round trip than that, it never
  finished. The story failed on 4 of 151 seeds. A repair now starts again only if another configuration could commit, and the story
  passes on 201 of 201.
- **The first write after a rest began a checkpoint.** The log counted as still until that write had been synced.

We first meant to put every message of an election or a handoff in the backlog. That would let an ordinary
`Accept` overtake the introduction before it, on a node with nothing to do. So a frame keeps one step's worth while
the backlog is empty.
