# The safety drills on `22d05d7f`

These drills showed the losses and stalls of `0579043e`. A model that wrote none of the fixes ran each five times on the release build, with real nodes and their disks in memory.
**No run lost a write or answered wrongly. Eleven of 140 failed on time.** [`chaos` on one core](../crowded-repairs.md) is recorded apart.

They had four cores, which compilers shared, on a host with a load of 90 to 360. We first ran seven drills at once, about 90 nodes, which was too many. The refills ran alone.

| drill | passed | |
|---|---|---|
| A partition leaves a zone, which is then put back to snapshots while cut off: five variants | 25 of 25 | the former group refuses |
| One old disk beside one lost disk, with two zones and with three | 10 of 10 | a refusal counts as right |
| Those seven, with no seal at any start | 35 of 35 | |
| Ten kinds of honest restart, on 18 nodes | **49 of 50** | below |
| Three machines of three nodes: one is away for 40 s, and a second dies | 5 of 5 | the last acknowledges none of 30 writes |
| A game server is killed during its swaps | 5 of 5 | no sword or gold is lost |
| A backup during transfers of 2,000 swords, and its restore | **0 of 5** | below |
| A wiped disk of 2.5 GB is refilled | **0 of 5** | every refill ended; below |

Only the swap was changed, since the guide's recipe has. It is now 100 trades, from a process that is killed with 60 to 94 of them unanswered.

## Restarts

The longest refusal of any partition, in seconds. The limit is 10.

| | runs |
|---|---|
| a restart, with a far node dead | 0.7, 0.7, 0.6, 0.5, 0.4 |
| a restart 30 s after a mate died | 1.6, 0.6, 0.8, 0.4, 0.4 |
| a restart 5 s after a mate died, with a far node dead | 6.0, 6.1, 5.4, 3.0, 2.7 |
| a site is killed, with a far node dead | 0.9, 1.8, 1.5, 0.5, 0.4 |
| a rolling restart, with a far node dead | 2.9, 1.7, 0.7, 0.6, 0.5 |
| a zone is killed and restarted | 4.4, 3.1, 1.7, 2.4, 1.7 |
| that, with a far node dead | 4.6, 5.4, 2.2, 3.6, 1.9 |
| that, and one of its nodes stays down | 5.2, 4.7, 5.9, 3.5, 2.9 |
| that, and one of its disks is wiped | 4.6, 5.4, 1.8, 4.5, 1.0 |
| that, with a wiped disk and a far node dead | 7.4, 8.1, **10.7**, 3.6, 2.2 |

## The failures

- **The restart of 10.7 s** left nothing refusing. One node took 2 s to open its disk, and live peers kept going silent.
- **The backup never came to its count.** Four runs had a write time out while they made the players, and one a read of the backup. In one sample its nodes had run for 0.4 s each, and waited 7 to 11 s for a core.

To test that the crowding caused those, both drills then ran five times with no other beside them. The restart took 1.7, 1.7, 1.6, 2.0 and 1.8 s, and no restore lost or doubled a sword.
That is a second series, and does not replace the first.

- **The refill no longer stands still:** 33.6, 29.7, 35.1, 30.2 and 38.4 s, against a limit of 90, and 20,000 values read back right each time.
  But that drill also demands a p99 of 15 ms for 2,800 writes a second before the wipe, with 1 GiB of memory. They had 4,102, 249, 92, 95 and 36 ms, and the first run refused 2,536 as `overloaded`.
  We had no quiet cores on which to tell the host's part from the product's.

## Attempts to break the two later fixes

| fix | attempt | result |
|---|---|---|
| [the order of a trade's parts](../trades.md) | 40 seeds of `trade_answers`: 800 trades, with retries and questions for the outcome at any node, and a fault at any moment | None was out of order, doubled, halved or wrongly denied |
| [replacing a disk that cannot heal](../disks-that-cannot-heal.md) | 641 simulated sequences of old, lost and failing disks, power cuts, stalls and moves, in zones of three to five | No wrong answer, and no last copy set aside. In 257 an old disk was set aside unaided |
| the same | Under writes on nine real nodes with no seals: a disk is lost, a second goes back to before that, and then the third is lost. In two runs of four, all nodes but the old one ran `22d05d7f` | Set aside after 5.2 s. None of 4,423 writes lost |
| the same | The seven drills of old disks, once, with no seals | Passed |

Nineteen of the sequences ended with partitions refusing. By their schedules each harmed a second disk before the first could be repaired, but we traced only one. That search was not kept: it takes seconds a seed, and cannot judge a refusal.

`trade_answers` at first missed a planted mistake, a retry that is answered at once. A retry's own preparation waits for the first attempt's holds, unless a condition fails in a part that has applied. Its trades now have such a condition.

Only read, and not tried: trades among mixed releases, the fence for a dropped keyspace, and an old disk that holds a fork.
