# Snapshots that mattered went at the grant's floor

**Who found it.** The comparison of [repairs on one core](../shares-under-repair.md) with `871cc16f`, and a model that tested the core from outside.

**How it showed.** With 20 nodes and their load on one core, a wiped disk was whole after 26 and 41 s, where `871cc16f` took 9 and 12. Both replaced it in about 5 s, but the copying went at 3 to 9 MB/s, and not at 10 to 30.
And if a follower that had been starved was needed because the other died, a fifth of the partitions were still down 12 s later.

**Cause.** [The grant](../granted-snapshots.md) had done away with all urgency. It reads waits for syncs, and the window reads the time of marks. On a busy node both measure the CPU, so both sat at 2 MiB/s.
An earlier trial of a larger grant had seemed to gain nothing. It counted only the replicas that named the lost disk, and those replace it before they copy.

**Fix.** A piece for a lost copy, or for a member that its group has no majority without, has eight times the grant, up to 16 MiB/s, and the widest window. So the senders still share a bound, and the receiver can still lower it.
A dark zone's refills get neither, since those are what had failed other zones' requests. The urgency of a repair lasts for as long as its copying does.

**Tests.** Two stories of a slow receiver have the bounds of `871cc16f` again, and `a_slow_receiver_does_not_pace_a_snapshot_that_its_quorum_waits_for` is new.
The starved follower's zone now serves as before within 4 to 12 s, in three runs of three.

**Cost.** A slow disk's clients wait longer while it takes such copies.

## Beside `871cc16f`

Release builds of both ran at once on a quiet machine of 32 cores, under one lab, with 4 zones of 5 nodes and the disks in memory. Each run had a seed of its own.

| | `871cc16f` | with this fix |
|---|---|---|
| One core, 6,000 partitions, an overload of 4,000 writes a second: a wiped disk is whole, s | 8.5 to 11.3, in ten runs | **15, 22, 23** |
| Four cores, 14,000 partitions, 6,000 writes a second, a zone lost at about 12 s: the second by which 98% of the repairs are done | 44 to 49, in nine | 48 to 51, in six |
| the runs of those that failed requests elsewhere, and how many | one: 7,747 | one: 85 |

Our limit of 130 s ended the other runs before their reports: two of the old build's, and twelve of the new one's, which were slower to get there. So the first row may flatter it.
The figures before the fix, 26 and 41 s, are from another machine.

## What is left

**A wiped disk on one core still takes twice as long as it did, and a lost zone about 3 s longer.** The first [has since been traced](refills-that-waited-for-a-flush.md). In the slowest run before the fix, nodes were found slow again and again, and handed off hundreds of leaders a second.

While another zone is dark, or for a minute after its return, a needed member is not hurried. Nor is a refill whose leader has restarted since the disk was replaced.
