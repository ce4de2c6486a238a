# Feeds

## The problem

Analytics, anti-cheat, a continuous backup and a rewind all need every change of a keyspace. A watch needs a call for each partition, misses births, and keeps its changes for minutes.

## The options

| option | verdict |
|---|---|
| Read the nodes' logs | A log has commands. It lacks what an add made, what expired, what a trade's commit applied and what a value replaced. It is cut at each checkpoint, and a move sends a snapshot. So a reader would need a replica of every partition. Not built, and so not measured |
| Keep `History` on for every partition | It has the edits, but drops them by age whether or not anybody has them, and has no authors. It [doubles the time to apply a write](changes-and-expiry.md), and triples the bytes saved |
| Ship each node's changes to a few partitions that are only a log | The changes must still wait in their partition until they are shipped. It adds a second replicated copy, gaps in two places, and partitions that need their own confinement and recovery. Not built |
| **Each partition keeps its changes until every group has acknowledged them** | Built, on `History`'s chunks. Moves, elections, confinement and disks need nothing new |

The rule is in [`store/feed`](../crates/store/src/feed.rs): a stretch holds all that lies between two positions of a group, and a position moves only to the end of an acknowledged stretch.

Applying a write is a microsecond or two of its cost, so `History`'s price matters less than calls and commits do. A consumer therefore makes one call to each node, ten times a second, and not one to each partition.
An acknowledgement is logged after 10 s or 64 KiB, which is why a new leader repeats some changes.

## What it costs

`peak` on 12 cores of a busy machine, optimised without LTO: 18 nodes, 7,500 partitions and 14,000 writes a second, for 20 s with seed 7. Each figure is of one run.

| | CPU for a write, µs | write p99, ms | lag p50 and p99, ms | missed |
|---|--:|--:|--:|--:|
| no feed | 442; 443 | 16.5; 17.9 | | |
| a feed on both keyspaces | 464; 480 | 16.8; 17.0 | 72, 151; 73, 151 | 0; 0 |
| the scenario `feed`, which loses a node | 473 | 15.9 | 75, 209 | 0 |

That is 5 and 8.5% more.
With no feed, a write tests an empty map and an absent pointer a few times. That has not been measured against a build without feeds.

### In the full city

`dddfc496` on 32 cores. The wait is the CPU time that the host withheld during a round, which also had a run of `feed` or a lost zone.

| seed | wait, s | CPU for a write without and with, µs | write p50, ms | write p99, ms | lag p99, ms |
|---|--:|--:|--:|--:|--:|
| 2 | 28 | 290, 361 | 11.9, 12.2 | 22.9, 23.9 | 171 |
| 3 | 3 | 298, 302 | 9.3, 10.3 | 24.1, 25.2 | 169 |
| 4 | 56 | 314, 343 | 9.3, 10.1 | 14.0, 14.8 | 168 |

That is 24, 2 and 9% more, from runs of 10 s. Three such pairs cannot settle a target of 10%. `feed` missed nothing, at a lag p99 of 178 ms and 316 µs.
A third of the city, with the same load for each node and its disks in memory, ran for 12 s on twelve quiet cores at `cdc00dce`: 355 and 369 µs, 348 and 369, 336 and 374.
That is 4, 6 and 11% more. The host withheld 11% in the first run of the last pair, and at most 1% in the others. That machine counts no instructions.

## A partition's own expiry and pin

Neither makes a version, so the first feed lacked them, and a lost partition came back with an expiry that had been put off. Provisional deadlines came back as final.

| option | verdict |
|---|---|
| Let setting an expiry make a version | P19 promises that it does not |
| Put the expiry in each change | A lease that is only ever put off makes no change |
| Keep only the latest, and tell it when a group has caught up | A rewind to just before a wrong `expire` would get the wrong one. Not built |
| **Order records by a version and a step** | Built. Each record has the expiry and the pin afterwards, so a lost step costs nothing later |

## Order across a whole restore

| option | verdict |
|---|---|
| The restore publishes only once every group has read the seals | A consumer could then keep clients out |
| Withhold the new edition until the whole old one is read | Somebody must find that out for the whole cluster, and one dark partition would stop every name, the trail included |
| **Before a name's first records, ask its partition in each earlier edition** | Built, in [`feeds/predecessors`](../crates/shard/src/feeds/predecessors.rs). It costs a lookup for each birth until the old editions are dropped |

A group that slept through two restores got all eight names of the last edition first, and now gets only the two that are new.

## What it gives up

- A deleted partition retires only once every group has heard of it. A group that nobody reads keeps names, and the drop of an old edition stops and names it.
  To let either go on unasked would lose records with no `gap` to say so.
- A lost zone takes the changes that no consumer had yet. [A gap](bugs/a-lost-zone-left-no-gap.md) says so.

## A continuous backup

`backup follow` is one more consumer, and nodes know nothing of it. Each location has its own group, since two that shared one would each get half.

| how a lost zone could use its trail | verdict |
|---|---|
| Keep a standby copy of every partition up to date | It needs a store with random writes, and S3 has none. Not built |
| Trust the trail from a starting time, with an index of its files | A file that is lost, a second reader of the group or a wrong clock would silently skip a write. Not built |
| **Take only versions that follow a known state with none missing, and write the result as a salvage** | Built. The [rule](../crates/backup/src/roll.rs) needs no clock and no index, and `lost restore` already ranks, resumes and reports salvages |

A partition that is born after the backup has no known state, so each record says whether its write found no keys.
The price is that a recovery reads the keyspace's whole trail since the backup.
`scripts/lose-zone` froze a zone of `peak` twice, with the trail on the nodes' disk. Its 30 counters lost at most 0.21 and 0.23 s of writes, and served after 38.9 and 37.6 s, against a target of 30.
Surveying and rolling took about 18 s, writing 2,780 partitions off and beginning their load 15, and the rest of the load 5. Asking for trade partners took 7 more.
The second survey no longer waits for what was silent in the first, and 1,000 write-offs are under way at once in place of 64. Neither was measured alone.
Timing each step, at 12,000 writes a second on twelve cores, corrected that: of 37.5 s the write-offs took 2, the survey's silent partitions 6 and the load 17.
Each segment of the backups was loaded alone, and so waited for a creation across zones. All are now one stream, and the zone's own partitions share one wait. Neither was measured alone.
At the full peak one run then served after 19.7 s, lost 0.06 s, and ended after 26.7 s. Two more, on a host that withheld more CPU, gave no figure: a limit of 75 s on the whole script,
with the city's start and the backup, ended one with one partition of 2,804 left to load, and the other before its load. Why those were slow is not traced.
A later run had the whole city and 2,000 writes a second, on eight cores of a crowded machine. Its 2,805 partitions served after 25.0 s, and the command ended after 45.7 s, with 6.3 s of CPU.
One reading of its backup of 388 MiB took 0.7 s, and it makes three: to verify, to roll and to load. So reading it once would gain 1.4 s, and would take the whole backup in memory. We have left that.
Next to try: send a large partition's parts without waiting for each. A bucket has not been measured.

## Terms that were lost in an election

At first a leader proposed the feed's terms, and then the write, in two entries. Seed 1000014 showed that an election can keep the second and put something else in place of the first.
The partition then changed with no journal, and its groups began one version later, with no gap to tell them. The terms now travel in the entry that needs them.
A pin's note has them too, with the time for its record, in place of the tick that came before it.

## A lag that said too little

A node counted from when it first led a partition, and nobody counted one that had no leader. So a move or a kill set the lag of an unread change back to zero.

| option | verdict |
|---|---|
| Followers report their own backlogs | They hear of acknowledgements 10 s late, and would have to read every head after a start. Not built |
| Fail while any node is silent | One dead node would then raise the backup's alert for as long as it is away. Not built |
| **The state keeps each group's time, and a node says whom it can vouch for** | Built, in [`feeds/cover`](../crates/shard/src/feeds/cover.rs) |

The lag may now say 10 s too much after a move, and is unknown for 10 s after a start, and while any partition has no leader. The gauge then keeps its last value. That is right, since it is a time up to which all is saved, and its alert is on that time's age.

## A match that ended unwritten

In seed 576000081 of `cdc00dce`, a match was elected after its lifetime, beside a dead member. Its only record was never offered.
By reading, its leader was still waiting to replace that member, and so counted as in doubt. That wait now ends with the first slot, as it did for a successor.
The seed has shifted since. The story `births::a_match_that_ends_unwritten_beside_a_dead_member_tells_its_feed` has the same signs without that change: the record waits, and is not offered.
It needs a repair that cannot be collected. With one that is only slow to copy, the record came all the same.
