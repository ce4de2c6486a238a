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
