# One echo for all reads, or a round for each partition

## The problem

Before a leader answers a read, it sends a `Confirm` to each data member, and waits for a quorum of `Confirmed`. That is Raft's ReadIndex. Reads of one partition
share a round, but the game's reads are spread over thousands of partitions, so nearly every read has a round of its own. Each round makes two followers, or five,
look the partition up. We expected that to be a visible part of the CPU, and `peak` missed its targets for both CPU and reads.

## The options

1. **A round for each partition**, as it was.
2. **One echo for each peer.** A plain echo proves only that the peer is alive, so each node kept an *epoch*. It changed at each start, and whenever the node promised a
   ballot of another election in any partition. A `Confirmed` named the epoch. After that the leader held its `Confirm` messages back, sent one echo in each turn, and took a reply with
   the same epoch as the `Confirmed` of all of them. If the epoch differed, it sent them after all.
3. **Leases.** We did not build them, because no clock may decide safety.

We built the second in `614c0c0`, and removed it in the next commit. That commit has the rule in `paxos/echo` and in `docs/protocol.md`.

Two details made it usable. A handoff changed no epoch, because the old leader has stopped before the next hop leads. A creation changed none either, because nobody leads round zero.
Without them, `rush-hour` would change every node's epoch many times a second, and a quiet partition would never find its own still valid.

## It was safe

| check | result |
|---|---|
| a model with two reads by echo, an election that the leader does not hear, a write, and a follower's restart | 26,087 states, and no stale read |
| a model with reads by echo and a handoff | 614,747 states, and no stale read |
| planted: a reply counts whatever its epoch | a stale read in the first model, and in the walks |
| planted: a reply counts for reads that came after its echo left | a stale read in the first model, and in the walks |
| planted: epochs start from the same number in each run | a stale read in the first model |

The simulator's 2,000 seeds, which roll disks back too, passed with it. Nothing ran it with several shards in a process, since a process has one.

## It did not pay

The two builds took turns three times, for 20 s each, on a virtual machine of 8 cores with its disks in memory. They were optimised, without link-time optimisation. Each row is `peak` cut down to nine nodes.
The hypervisor took under 2.5% of the time, except in the two runs marked \*, where it took 5 to 7%.

| load | figure | rounds | echoes |
|---|---|---|---|
| one zone, leaders [packed](packing-leaders.md), 8,333 writes/s and as many reads, on 5 cores | CPU a write, µs | 273, 273, 273 | 279, 274, 273 |
| | read p99, ms | 10.2, 9.8, 9.2 | 10.2, 9.5, 9.4 |
| three zones with a quarter `regional`, the same rate and cores | CPU a write, µs | 347, 356, 354 | 356, 355, 353 |
| | read p99, ms | 14.6, 13.4, 13.7 | 12.9, 11.9, 12.3 |
| three zones, 8,000 writes/s and 80,000 reads/s, on 8 cores | CPU a write, µs | 493\*, 495, 489 | 478, 484\*, 495 |
| | read p99, ms | 28.4\*, 15.8, 17.5 | 16.8, 18.8\*, 18.4 |

The CPU is the same, even with ten reads for each write. The p99 was lower with echoes in all three pairs of the second load, but the hypervisor took more from the other build in each of those pairs
(2.4, 0.9 and 1.3% against 1.4, 0.2 and 0.9%), and the p50 differed by 0.2 ms at most. The other two loads show nothing.

**Choice.** We kept the rounds. The echo added a rule about safety, a queue, two messages and about 250 lines, and we could measure no gain in return.

## The wrong guess

We counted messages, but the cost is in frames and wake-ups. A node already packs the `Confirm` messages of all partitions into one frame for each peer, and an echo needs the same frame and the same
answer. In [a profile](where-the-cpu-goes.md), all of `paxos`, `partition` and `schema` together took under 10% of the CPU, for writes and reads alike.

The echo also had a cost that we had not foreseen. A `Confirm` tells followers of the last commit, and an echo cannot, so every eviction after a write needed a round of its own.

**When to look again.** A node whose thread is full of reads, at hundreds of thousands a second, has few frames for each read. We did not measure that.
