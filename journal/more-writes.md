# More writes from the same cores

**Partly overturned.** The window can no longer be set. See [batching by need](batching-by-need.md).

## The problem

[Prefetching](waiting-for-memory.md) left a node at about 200,000 writes a second, half of what
`capacity` asks. At that limit its one thread was 93 to 97% busy, and all its other threads together used
less than one core. Over a quarter of the thread's samples were in the prefetching itself.

All figures here are from a crowded machine: an Intel Xeon with a load average of about 100 on its other
cores, where one read from memory took 180 to 560 ns. Versions were run in turn, for 5 to 12 s each, and
compare only within a table. Most runs gave a node three cores, to leave five for the load. **We could
not measure a p99 there:** the same binary at the same load gave 16 ms and 270 ms.

## What we tried

| 300,000 offered, disks in memory | writes a second | CPU for a write, µs |
|---|---|---|
| before, two runs | 188,000, 187,000 | 25.6, 29.2 |
| prefetching for 32 partitions at a time (`ff3b2eb`) | 185,000, 179,000, 185,000 | 30.2, 30.6, 30.1 |
| and followers that put off applying (`dd15dfd`) | 222,000, 266,000, 248,000 | 25.7, 21.3, 22.4 |
| and addresses gathered in a basket (`e21fb80`) | 235,000, 259,000, 246,000 | 24.0, 21.5, 22.4 |
| neither groups nor basket, and checkpoints that keep up: **kept** | 245,000, 243,000 | 23.8, 24.3 |

The second to fourth rows alternated; the first and last were run some minutes apart from them. In
`capacity`'s own rising steps, on the real disk and with a window, the most went from 171,000 and 181,000
to 220,000 and 230,000. The p99 stayed under 15 ms only in two steps of the old version, both below 90,000,
so a gain in the rate that is sustained has yet to be shown.

**Followers put off applying.** Nobody reads a follower's state, and fetching it costs more than applying
to it. So up to 14 committed slots, or 16 KB, wait in the partition's log and share one fetch. We had
rejected this because copies, scrubbing and elections assume that what is committed is applied. One rule
keeps that true: only a routine message from the leader may put anything off, and every other message, a
save, an eviction or a look at the copy applies first. Only a partition that is already owed a save puts
anything off. Our first version lacked that, and a test found a quiet partition's last slot still waiting
after 10 s.

The same commit gave slots a `Value` of one allocation, where a `Bytes` needs a second for its count, and
applies it without a clone. We did not measure the two apart.

| one zone of the city: 9 nodes, 8,333 writes and reads a second | before | after |
|---|---|---|
| CPU for a write and its read, µs | 275, 256 | 242, 247 |
| memory of a node, MB | 78, 77 | 78, 77 |
| recovery from a lost node, p99, ms | 242, 191 | 229, 212 |

At 110,000 writes a second a node takes about 15 MB more. With 100,000 partitions each gets too few writes
between two saves to gain much: 158,000 and 150,000 against 152,000 and 133,000 with `--cache-mb 4096`, and
119,000 against 135,000 in one run with the default cache, which they overflow. 100 partitions took all the
450,000 that the load could offer, so the target of 80% stays far off.

**Checkpoints** saved a byte for each byte logged, and the node's thread was at 90 to 96% while one ran.
A round now saves a third of a byte, in steps of 64 KB, so it takes most of the gap to the next. The price
is more log on the disk, by our estimate up to a quarter. A step also grows with its turn, since 128 KB in
each 30 ms turn of an overloaded node is far less than it logs.

**Wake-ups.** Below its limit, a node spends much of its time waking its own threads.

| at 170,000 writes a second, real disk | CPU for a write, µs | p50, ms |
|---|---|---|
| two threads for connections, no window | 31.6, 32.1 | 8.3, 6.9 |
| two, and a window of 250 µs | 29.5, 29.9 | 8.3, 9.4 |
| two, and 500 µs | 26.7, 28.4 | 9.0, 10.1 |
| one, and 500 µs | 22.9, 25.1 | 8.4, 9.6 |

We chose the last (`e813a94`), and then found in the rising steps that it had a median of 9.9 and 12.7 ms
at 120,000, where the old version with no window had 8.0 and 8.4. That leaves too little of the 15 ms.

| at 150,000, one run each | CPU for a write, µs | p50, ms |
|---|---|---|
| two threads, no window | 36.9 | 7.0 |
| one, no window: **`capacity` now uses this** | 33.2 | 6.9 |
| one, and 500 µs | 30.0 | 11.1 |

## What scales: more nodes

Teams share nothing, so a machine can run a node on each core, as one site. That is the division of
partitions among threads that we had wished for, with no new code and no memory crossing between cores.

| nine nodes of one thread on nine cores | offered | writes a second | CPU for a write, µs |
|---|---|---|---|
| a core each, disks in memory | 400,000 | 400,000 | 17.7 |
| three cores for each three, real disk, two runs | 420,000 | 398,000, 388,000 | 20.6, 20.0 |

The nodes were 62 to 75% busy, and it was the load that had no more cores. The latencies of these runs
were far over 15 ms, and the load itself was up to a second late, so they show a rate and no more.
`capacity-split` is this arrangement on `capacity`'s twelve cores. It is a separate scenario because the
target speaks of three nodes. It costs three times the logs, connections and processes to look after. With
no spare core, the engine's threads held a node up for 4 to 6 ms at a time, hence three nodes to four cores.

We did not build a thread that applies for followers. From the profile we put what it could still take
over at a sixth of the node's thread.

## What we guessed wrong

- **That hints were waiting on each other.** In a tight loop, asking for a random line took 10 to 30 ns,
  and in the node one such request took 390. So we grouped the requests, and then gathered their addresses
  first. The samples moved to other lines and the rate did not. `e5c886a` removed both.
- **That small pages were the cause.** Only a quarter of a busy node's memory was in huge pages. Collapsing
  the rest from outside changed nothing: 32.4 µs a write against 32.8.

## Left open

On this virtual machine, the first touch of a huge page stopped the node's thread for about 7 ms, nine times
in seven seconds, and in another run mostly during checkpoints. That alone can break a p99 of 15 ms. Turning
them off (`_RJEM_MALLOC_CONF=thp:never`) cost 2 to 5% more CPU, and the noise hid whether it helped.
On a quiet machine it did, so [they are now off](one-disk-for-many-logs.md).
