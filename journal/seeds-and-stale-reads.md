# Making the seeds find stale reads

## The problem

Two of the [planted bugs](planted-bugs.md) are plain stale reads, and each took the simulator about 1,000 seeds to find.

- **Number 16**, now `Mistake::JoiningSentRound`: a read joins a round of confirmation that was sent before the read arrived.
- **Number 4**, now `Mistake::JoiningSentLookup`: a read joins a lookup in the directory that was sent before the read arrived, and is
  told that its partition does not exist.

Both need the same four events in order. A node asks a question. The answer is held up. A write is acknowledged elsewhere. A read
reaches the node before the answer does. Random faults seldom lined these up, and two habits of the simulator worked against it. A
paused node took its input in the order of arrival, so the old answer always came before the new read. Clients also kept calling
the paused node, so little was written without it.

## What we changed

Each row includes those above it. The figures are the seeds that failed, of the same 300, with the bug planted in `882a4c8`.

| change | number 4 | number 16 |
|---|---|---|
| A node is paused as it sends its question, and resumes by taking its peers, clients and disk in any order. Clients follow acknowledged writes with reads at nodes that are paused, cut off or lagging. | 26 | 26 |
| About half of the calls that would go to a paused node go to any node instead. | 36 | 23 |
| Half of the runs pause a leader once before the other faults begin, while a quorum can still replace it. A resumed node takes its clients first more often. | 41 | 50 |

We expected the second change to help both bugs, and it helped only number 4. At first the pause was a new kind of fault, which took
turns from the other kinds and shifted the random numbers of every story. It now comes on top of half of the ambushes, and takes no turn.

## The rates

Each line is 1,000 seeds, in blocks of 100. "Later code" has the fixes for clocks and results, and other seeds.

| bug | simulator | failures in each block | total |
|---|---|---|---|
| 4 | before | 0 0 0 0 0 0 0 0 0 0 | 0 |
| 4 | after | 6 13 7 6 7 10 18 12 16 9 | 104 |
| 4 | after, later code | 12 4 10 12 9 12 10 6 14 11 | 100 |
| 16 | before | 0 0 0 0 0 0 0 0 0 1 | 1 |
| 16 | after | 14 17 14 18 17 17 18 11 13 19 | 158 |
| 16 | after, later code | 15 18 15 13 13 19 13 22 24 17 | 169 |

At one seed in ten, a block of 100 misses a bug about once in 40,000 times. The tests demand a catch in each of three blocks.

These are the other planted bugs that the old simulator caught within 300 seeds:

| bug | seeds | before | after |
|---|---|---|---|
| 2: a checkpoint covers too much of the log | 300 | 12 | 11 |
| 5: a vacancy forgets which request IDs have expired | 1,500 | 65 | 57 |
| 11: a repeated forward is served again | 300 | 6 | 9 |
| 20: a witness's record number is ignored | 300 | 8 | 6 |
| 22: a finished save drops a newer unsaved value | 300 | 40 | 43 |
| 25: a replay deletes pages that a copy needs | 2,500 | 4 | 1 |

Number 25 is too rare for these counts to show whether it has become rarer. The seeds never protected it reliably.

## What the new seeds found

They found no fault in the system, and one in the `remains` check. That check lets a cluster rest for 40 s, and then demands that no
node has pages of a partition that left it. In one seed the balancer moved a partition 4 s before the end of the rest, and a node saves
such a drop only once its log has been still for 5 s. Pages of a replica that still held data 10 s before the end now get one more
rest, after which nothing is excused. All other pages are judged when they were before.

After that, the 2,000 seeds of CI and 2,000 fresh ones passed.
