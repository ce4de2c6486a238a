# An outage's refills are spaced out

## The problem

From 2 s after a zone's loss, the other zones' p99 was several times the healthy one, in seconds whose longest sync took 33 ms or less. Those are the seconds in which the refills begin, at 200 to 340 MB/s for the city.
[The grant](granted-snapshots.md) paces them by the receiver's disk alone. But they are 70,000 small snapshots, and each costs both threads a save, several messages and a commit.

## What we do

While a zone is dark, or has lately returned, a node sends a piece that nobody waits for at most every 1 ms. That grows with its clients' delay, to 8 ms from a delay of about 28 ms.
It is less on a node that leads so many partitions that one piece for each would take over 15 s, so a group of three is filled in about 45. Nothing is spaced while a disk is lost or a repair is urgent: without that, `giving_way`'s story of an urgent repair failed.

| option | verdict |
|---|---|
| A lower grant | [It bought nothing](idle-partitions.md#runs): the cost is for each snapshot, and not for each byte |
| Hold refills during any storm | [Their own messages kept the storm alive](after-the-first-second.md) |
| A smaller share of each turn | Most of the cost comes later, as input. Measured below only with the spacing |
| **A spacing that follows the clients' delay** | Built |

## Runs

The city ran `zone-loss` for 40 s on 32 cores, with seed 770663818, built from `6c0ca8c6` without link-time optimisation. That has switches and probes, and lacks the bound of 15 s. **Each row is one run, and the code as it shipped has not run in the city.**
No request failed elsewhere, and every history passed. Times are in ms. "More" is a quarter of the quantum for routine work, and a window of at least 2,000 during the outage. On the shared disk it also has a fifth of the pace for an idle node's checkpoint.

| disks | switches | steal | healthy p99 | bystanders' worst second in each 2 s, from 2 to 12 s | `later_bystander_p99_ms` | recovery p99 |
|---|---|--:|--:|---|--:|--:|
| shared | none | 1.7% | 56 | 96, 498, 240, 88, 112 | 573 | 1,221 |
| shared | the spacing | 0.1% | 116 | 42, 68, 72, 51, 46 | 827 | 1,303 |
| shared | that, and more | 0.3% | 17 | 31, 45, 57, 45, 104 | 1,163 | 1,204 |
| memory, with `perf` at the loss | none | 0.6% | 17 | 72, 107, 81, 46, 42 | 85 | 1,262 |
| memory | the spacing, and more | 0.1% | 13 | 30, 42, 30, 22, 17 | 31 | 1,020 |

**On the shared disk the target's figure got worse.** Each run's worst seconds came later, with syncs of 111 to 842 ms. In the second row those followed the zone's return. In the third they came 10 s into the refills, as the disk trimmed 100 to 500 MB/s.
Two of the three runs also had long syncs before the fault. We do not know whether that is the host's disk or our own deletions.

The price is time. With the disks in memory, copying fell under 50 MB/s after 16 s, against 14, and trickled on. On the shared disk under two thirds were copied in 26 s, where 18 s had done for all.
That is why the bound was added. It gives the busiest nodes at most about 3 ms, and so may give back some of the gain.

A pair of runs with 24 nodes on twelve cores settled nothing. `cdc00dce` had a healthy p99 of 16 ms, 33 later, and no failure elsewhere. Nearly the shipped code **failed 63,000 requests,** almost all for one hot partition.
But compilers had begun to share its cores, and its p99 was 1,491 ms before the fault, when nothing is spaced. We could not repeat it.

## What is left

- **Every target for a zone's latency is still missed.** The last row has 2.4 times the healthy p99, where 2 is the target.
- "More" is not shipped. Its parts were not measured apart, and the [shorter quantum](after-the-first-second.md#what-failed) has shown no gain before.
- The zone's return is now the worst moment in memory: 50 to 100 ms. It sets off 3,600 elections.
- The first second is unchanged. The busiest threads are full for 1.3 s, and their profile is flat: `memmove` and fresh pages take 5% each.
