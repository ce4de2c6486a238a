# Refills on a crowded core waited seconds for a flush

**Who found it.** The comparison with `871cc16f` that [an earlier fix](refills-at-the-floor.md#what-is-left) had left untraced.

**How it showed.** 20 nodes and their load of 4,000 writes a second shared one core, with 6,000 partitions and the disks in memory. The disk of the node with most leaders was wiped, and about 2,900 snapshots followed.
We logged when each was wanted, offered, complete and installed. Hundreds at a time were complete, and then waited 2 to 3 s.

**Cause.** [A refill's pages go only to the engine](../granted-snapshots.md), to keep them out of the log that clients' writes share. Paxos sees them after a flush, which `871cc16f` did not need.
The thread that flushes has a low priority and a pace, and on this core every node was saving, for a quarter of its time. Each waiting snapshot also cost a save of its own, and a timer every 100 ms.

**Fix.** A receiver that puts repairs first serves no clients, so it takes a refill of up to 16 MiB through its log, as it does below level 4.

**Test.** `a_refill_waits_for_a_flush_only_while_its_receiver_serves_clients`, of the partition.

**Cost.** Such a node writes those pages twice.

## The options

The four builds of a round ran at once, each on a core of a busy machine, with no link-time optimisation. A figure is the second by which 98% of the copies were installed. Two runs made only a fifth as many copies, and are left out.

| | six rounds | median |
|---|---|--:|
| before | 9.4, 10.3, 11.7, 10.5, 10.9, 12.0 | 10.7 |
| **through the log** | 8.8, 9.8, 9.7, 9.1 | 9.4 |
| and a whole quantum for snapshots | 7.4, 9.0, 9.2, 8.9, 8.4, 13.4 | 9.0 |
| and no nap after a turn that sent a piece | 10.7, 8.8, 8.9, 8.5, 8.3, 14.6 | 8.9 |

The last two gain too little to tell from noise, and without the log four runs with both took 11.5 to 18.4 s. The larger quantum would also let a turn take 1.8 s, where the longest margin is 2 s.
With all those, and repairs first until the last copy had left, five runs took 7.4 to 8.2 s. But a node that a hypervisor starves would then refuse its clients for as long as its whole disk takes to copy.
[The patch](refills-that-waited-for-a-flush.patch) has them all, behind switches, and the logging.

## What is left

**It is still slower than in `871cc16f`.** In six runs of each, side by side, the gauges said that all was whole after 12 to 19 s, against 7 to 13 s. Nine tenths of the bytes had left after 9 to 14 s, against 5 to 7.
Only the old build had link-time optimisation. With that, and without this fix, four runs were whole after 10 to 15 s. The rest is of two kinds:

- The last elections, which replace the lost disk in idle partitions, came after 4 to 5 s, where they had taken 3. The two mates get a tenth of the core each, and take two turns a second. This load overloads today's nodes before the fault, and only just fills the old ones.
- A large partition goes at one piece for two turns, which is 1.3 MB/s while turns are 70 ms apart. The old code sent pieces in the same way.

The gauge `partitions_short_of_replicas` stays up for as much as 6 s after the last copy, since a late node counts seldom. So the lab's `repair_s` overstates the time, in both releases.
