# A shard with no reader

## The problem

[Cold reads](cold-reads.md) moved the usual page reads off the node's thread, by holding back any message that might commit a slot
until that slot's pages had been read. Whatever was not foreseen was still read on the spot. That included every page of every
snapshot, the head of a replica that was being dropped, inspections, old results, and older changes for a watcher. One move of an
evicted 50 MB partition made 9,411 such reads. With 2 ms added to each, writes to another partition of that node took 140 ms.

## The options

1. **Read only snapshots in the background.** That removes most of the blocking reads, and keeps the path that makes them. The next
   caller would use it, and only a slow disk in production would show that.
2. **Foresee everything before a message is taken.** A message can commit thousands of slots, and what one slot reads depends on those
   before it, so a forecast for the whole message cannot be exact.
3. **Let a committed slot wait.** The state is asked about one command, just before it is applied, and that answer can be exact. We had
   rejected this before, because reads and snapshots count on committed slots being applied.

We built only the third, since the others cannot remove the reader. The shard now has none: a `PageRead` is a key, and the driver
runs it with a reader of its own. A replay makes the same page reads in a loop, so there is one path.

## What it took

- **Four things wait for a stalled partition:** reads, watchers, the leader's own commands, and offers of a snapshot. Its Paxos messages
  are still held, but only while it is stalled, which bounds its log. The forecast for each kind of message is gone.
- **The state foresees every page.** A sparse leaf no longer loads its neighbour in order to join it, and empty leaves are dropped at the
  next seal. Parts of a restore and older changes had not been foreseen at all. A page that is still overlooked is now a panic, so the
  store's random test demands none, where it used to allow one in twenty.
- **A turn at a snapshot is paid for when it is given**, by an estimate, and settled when the piece leaves. Otherwise the shard would
  give a turn to every queued partition before the first read came back. Each receiver has one piece of at most 32 pages being read.
- **Only the head names a state's pages.** Paxos can drop an evicted state on almost any message, and holding all of those would make
  every election wait for the disk. So the old head stays in the engine, marked in the row as orphaned, until it has been read.
- **A node that is unwell keeps its finished reads** until it recovers. It used to throw them away, and expiry had a timer to make up for that.

## Numbers

Six nodes in two zones shared three cores of a busy machine, so these are only an indication. The cache was 8 MiB. A partition of 12,500
values of 4,000 bytes was moved to the other zone, which takes three snapshots, while one client wrote to a small partition with the same
leader. The builds alternated three times, and each cell gives the three runs.

| added to each read | build | the move, in s | the other partition's write p50, in ms | its p99 |
|---|---|---|---|---|
| nothing | before | 6.0, 6.0, 6.0 | 2.6, 3.0, 3.3 | 7.8, 11.2, 12.9 |
| nothing | after | 6.0, 6.0, 6.1 | 3.2, 2.6, 4.0 | 13.4, 7.4, 17.2 |
| 2 ms | before | 20.5, 21.0, 21.1 | 139, 140, 142 | 154, 155, 156 |
| 2 ms | after | 6.0, 6.0, 6.0 | 2.4, 2.6, 3.6 | 7.4, 9.7, 14.6 |

Six seconds is what the rate limit of 24 MiB/s allows. With a fast disk the runs overlap, and show no gain. We did not measure what the
check before each slot costs at full load.

## What failed, and what remains

- Two of 2,000 seeds panicked in the first run, and no story did. A node had restarted with an orphaned head in a row, and the first record
  that it replayed installed a snapshot. Nothing had asked for that head yet.
- The simulator could never show the old problem, because a read on the spot took no simulated time. The new story stalls a leader's reads
  during a snapshot. The old code fails it only by sending pages that the stall should have held back.
- A disk that finishes no read for a second still makes its whole node step aside. That is a judgement of the disk, and is unchanged.
- Snapshots and clients share one queue of page reads, in order of arrival.
- A new leader whose state has not been in memory since its node started does not know its size until the head arrives. A repair that
  begins in that moment gets the shortest deadline.
