# An hour of chaos

## The problem

The first hour of `chaos` filled about 30 GB and ended with no verdict. We blamed the disks that nodes
set aside and the copies that the lab makes, and deleted some by hand while it ran, which probably broke it.

## Set-aside disks

The lab now deletes a node's remains whenever it has killed that node, and before it copies its disk. It does
not ask the cluster first, as an operator would: under endless faults the answer would rarely be yes. No node
reads remains, so this can hide no loss. It also made one fault stronger. Corruption picks eight files of the
node's folder, and had been wasting some of them on remains.

## The log that was never cut

With no remains at all, twenty nodes still took 15 GB after 23 minutes. Three of them held 1.6 to 2 GB each,
nearly all of it log.

A round of saving begins after 128 MiB of log or two minutes, and both were counted from the start of the
process. `chaos` restarts a node more often than that. So some never cut their log, and each start had more to
replay. A node in a crash loop would have filled its disk in the same way. Now what is replayed counts as written.

No check had caught it, since nothing was wrong but the size, and the simulator's small logs fill within
one life. A limit that is meant to bound something on disk must be counted from the disk.

With that, twenty minutes levelled off at 415 to 490 MB a node.

## The verdict: it failed

All three runs shared a machine with a load average of 80 to 160, and kept their disks in memory. The nodes of the full
scenario got about two cores between them, and completed under half of the 4,000 writes a second.

| run | code | operations checked | unavailable afterwards, of 2,000 | verdict |
|---|---|---|---|---|
| an hour, seed 2557902121 | `07856cc` and the pruning | 24,631,362 | 465 | **failed** |
| 20 minutes, seed 576050248 | `b021145` and the sliced storms | 7,557,539 | 153 | **failed** |
| 8 minutes at a tenth of the writes and moves, seed 803026304 | the same | 690,672 | 0 | passed |

No answer was wrong, and no node crashed. The violations were partitions that could not be read back, markets
that could not finish, and in the hour [unanswered requests](unanswered-requests.md), on code from before that fix.
The third run is a diagnosis, and no substitute for the others.

Those partitions had lost their data. We asked the 18 nodes that answered about twelve of them, during the hour. For nine, none of the
nodes that their last known floor named had any record left. One had a single copy, and of two we found no trace.

The lab destroys at most one disk a minute in a zone, which is within f_d only if repair takes less than a minute. We watched
how many replicas still counted on each destroyed disk. At a tenth of the load, 21 of 23 disks were down to a handful within 13 s, and two took 25 and 34 s.
At the full load, 3,400 of about 5,000 were left after 36 s, when we stopped looking. So we believe that second disks were
destroyed before the first were replaced. We did not trace that for any one partition: by then the evidence had been wiped too.

**Repair yields to everything else, so a cluster that is overloaded for long does not mend. That is not fixed.** From reading, and not yet measured:

- Repairs and copies wait while a node is in a storm, and a starved node is seldom out of one.
- The budget for copies carries over only 20 ms, so a node that takes five turns a second uses a tenth of it.
- A partition that has lost a disk waits in one queue with those that are only badly placed.

Replacing a lost disk should have a share of the node that no load can take away.
