# Repairs on a crowded core

## The problem

`chaos` on one core [left partitions refusing](runs/chaos-on-one-core-on-7a068ba9.md) again. We suspected the census and the repair that copies last. We did not bisect, and **found no commit at fault**.
Each node logged, every 4 s, the state of its replicas that named a lost disk. In five runs of 500 s one lost `regional` partitions, and three lost matches.

- A zone loses power about every 20 s, so the members that a repair needs are up together for 4 to 10 s at a time. Most waiting replicas had no leader or abstained. Few waited for a snapshot.
- Handling peers' messages took 6% of the core. Turns, frames and their system calls took over a third, and the census 10%. Nodes with few replicas took 100 turns a second, while those with the repairs got 4% of the core each.
- A pre-vote ended after 2 to 4 s, and its answers then counted for nothing. A voter that abstained never answered, and a `regional` asker then waited for up to 34 s.
- A leader resigned a second after its last mate went down, in the middle of its repair. The mate came back still believing in it, so both waited for a timer.
- Every pass visited each match for the two minutes between its end and its retirement.

## The options

Each figure is one run's mean time in seconds until fewer than ten replicas named a lost disk, over the disks of the first 280 s (240 s in the first row). Each run had a core, on a machine with a load of 100 to 560.

| code | `local` | `regional` | |
|---|---|---|---|
| before | 8, 8, 10, 14, 19 | 28, 43, 48, 52, 52 | |
| turns 40 ms apart | 10 | 32 | |
| the changes to elections, and pages of 2,048 reports | 10 | 57 | |
| both | 12, 14 | 28, 29 | chosen at first |
| both, with turns 120 ms apart | 15 | 43 | |
| both, and idle `regional` partitions elect to pay their debts | 16 | 49 | |
| both, a shorter first timeout, and longer turns for repairs | 14 | 24 | A turn could outlast the longest margin |
| that, with turns 70 ms and censuses 1 s apart | 11 | 23 | **Chosen**, without the longer turns. Such naps can look like a shortage of CPU to peers, until the repairs end |

**So the gain is in the fewer turns.** These runs show none for the elections alone. We kept those changes because each ends a stall that a story shows (`starved_repairs.rs`):

- The first in line of a group's last disks campaigns with no pre-vote. Nobody could have been elected without it.
- A leader that no election could do without waits 30 s for its mate.
- A pre-vote keeps its number until the situation changes, and a first campaign has twice as long.
- A replica that abstains keeps its last question, and answers at a later census.

## Whole runs

The first three rows had the logging, and other programs took 3 to 5% of each of their cores.

| code | partitions refusing | mean seconds for `regional` |
|---|---|---|
| five of the runs above: the second row, "both", and the last two. The other three were stopped for their cores | 0, 0, 0, 0, 0 | 31, 34, 29, 30, 24 |
| `766ac375`: "both", and ended matches stay in their cohorts | 0, 0, **331** | 49, 69, 19 |
| that, with 70 ms, 1 s and the shorter first timeout | 0, **1** | about 20 |
| the settings of `71a557b7`, with two small changes that were not merged | 0, 0, 0, 0, 0 | |
| `8d12685e` | 0, 0, 0, 0, 0 | |

Two of the last five missed the scenario's `struck_leaders_p50` of 50, with 47: their faults hit nodes that led fewer partitions than it asks for.

Neither failure was a second lost disk. Both were an old disk beside a lost one, which refuses [by design](healing.md#what-is-left) until an operator vouches for it. We read both from the logs, and tried no vouching.

- **331:** a node found its corrupt disk late, and set it aside just as the lab copied a neighbour's folder. That copy had not logged the loss, so it never healed. The zone's next lost disk, five minutes later, stopped their partitions. Such a disk [is now replaced](disks-that-cannot-heal.md).
- **1:** a partition was in the middle of a move between zones. It had no leader in the 70 s between a disk's healing and its mate's loss, and so never paid its debt. A replica that carries a debt now hurries its election.

## What the lab did not count

The lab probed only the scenario's 2,000 partitions. We made five runs of `22d05d7f`, kept their disks, and started those again on a build that lists leaderless replicas.
The machine's load was about 300, and builds that had begun earlier could still use these cores.

| run | what was left | cause |
|---|---|---|
| passed | One match with seven slots | A healed disk carried a debt for a minute, and its creditor was then lost |
| 1 refusing | That partition, and matches with at most one slot | The same debt for the partition. The matches were births whose creator's disk was lost, and a second disk 72 s later |
| 6 refusing | Those, a zone's registry, and so hundreds of matches | Those two disks, before the last repairs had ended |
| one request unanswered | Nothing | Not traced |
| a node got SIGKILL | Nothing | Not from the lab. We did not find the sender |

So a match with confirmed turns could lose its quorum unnoticed. Its lifetime was over by then, but only because `chaos` gives none more than 22 s.
The lab now reads every match whose birth was confirmed, and fails a run if any replica stays leaderless.

| mended | before | story |
|---|---|---|
| A carried debt counts as a repair, so starved nodes put it before their clients | Only its election was hurried. The log of one run shows 50 s in which the node had its whole zone up and no lost disk to replace, and so took the whole overload | `healing.rs` |
| The search for abandoned births skips the names that its node holds | Starved nodes publish no floors, so it asked for every live match, and began again with each leader. It reached one birth after about 60 s | `births.rs`: 84 messages became 2 |

With the stricter check, each run on a core of its own:

| code | refusing | leaderless replicas | unanswered requests |
|---|---|---|---|
| [old disks are replaced](disks-that-cannot-heal.md), with the logging and neither mend. Load 100 to 290 | 0, 0, 0, 0, 0 | **4, 3**, 0, 0, 0 | 0, 0, 0, 0, **20** |
| `5bf97465`, with both mends. Load about 220 | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 | 0, 0, 0, 0, 0 |

The first build read the matches while it still probed the partitions, which may have cost the 20. They now come last. Its leaderless replicas were of matches, and every confirmed one answered.
Five runs cannot show what either mend gains, and `5bf97465` has other changes to elections too. Just before them we stopped ten runs part-way, with no result, because two had been started on each core by mistake.

## What is left

- The last partitions of a slow repair are those in the middle of a move between zones. They need both zones up at once, and get no priority over `regional` ones, which have more disks to spare.
- Nothing has mended the run with 6. A node with `local` repairs takes one to four turns a second, since it shares the core evenly with those that have only `regional` ones.
- A lost registry stops its zone's matches that are in doubt, and so their repairs. It gets no priority over other partitions.
- A few repairs still take over a minute, when the same node goes down three times in it. For any pace of lost disks there is a machine too slow.
- Just after a power cut, a node can spend all its time on reports: 11,000 rows in 4 s. First reports are still not sent by configuration.
