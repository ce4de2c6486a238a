# One site's most, and what it serves beyond that

## The problem

The aim was 13,000 writes a second for each of a site's cores, with as many reads, and nine tenths of its most when it is offered twice that. `bf22d2d2` had served 63,000 on six cores, and 47,000 when offered 72,000.

All runs are of one zone of `peak`, as three machines on loopback with disks in memory. The busiest site gets three fifths of the load. Its three nodes and its six clients share six cores.

## Where it stands

Plain release builds on a quiet machine of AMD EPYC virtual cores, with one lab for both. Each cell has three runs of 5 s, in turn, in thousands of writes a second. The hypervisor took 2 to 9% in the first of each, and under 1% in the others.

| offered at that site | `bf22d2d2`: the site | its zone | with the fixes since, and [the wider window](a-delay-is-no-load.md): the site | its zone |
|--:|---|---|---|---|
| 78 | 40, 59, 70 | 90, 110, 120 | 35, 62, 55 | 85, 112, 106 |
| 102 | 46, 60, 69 | 103, 125, 134 | 43, 55, 66 | 102, 118, 131 |
| 204 | 32, 36, 45 | 76, 108, 125 | 31, 37, 37 | 86, 110, 112 |
| 102, with four cores for the nodes and the load apart | | | 47, 56, 68 | 113, 122, 133 |
| 204, likewise | | | 38, 37, 40 | 108, 121, 131 |

**Both aims are missed there.** The most is 10,000 to 11,500 a core, and at three times that the site serves about two thirds of it. In single runs on a crowded Intel machine, the same six cores served 84,000, which is 14,000 a core.

**The load's threads stand in the way.** They took 2.2 to 2.6 of the site's six cores at the knee, and the nodes 2.9. At 204,000 all three were full. In the last row the nodes' cores were then 34 to 37% idle,
and the zone served 96 to 99% of what it had, since the other sites' clients took the room. A call that the SDK sheds costs its client about as much as one that is served. In a profile of that, 54% is the SDK and the rest the lab.
Where the clients had time, three nodes of one core served 59,000 when offered 65,000, and 65,000 when offered 120,000. That is one run each, with no node judged slow.

A second cause lay in who counts as slow. In four of seven overloaded runs, a node that was only full was found slow, and gave all its leaders to fuller ones. That cost a third of the zone's rate.
Since `b310966c` such a node is never slow. On three nodes of one core, the busiest then kept its leaders in five runs of five, where it had lost them in four of six.
The zone served 57,000 and 55,000 when offered 65,000, and 57,000, 57,000 and 72,000 when offered twice that. Before, it served 61,000, 54,000 and 47,000, and then 45,000, 54,000 and 64,000. Other work took up to a fifth of those cores.

## The limit

| a write and its read, µs | |
|---|--:|
| three nodes of one thread, all full | 36 |
| the same zone with waves and three nodes a site, at its knee | 50 to 60 |
| of that, at the busiest site | 36 to 48 |
| its client and the lab | 21 to 37 |

So six cores allow 70,000 to 105,000 with the load on them, and 125,000 to 165,000 without. A write and its read make the leader visit a partition up to six times, and each follower twice.
The profile is flat. Apart from the stripes' prefetching, no function has 4% of the nodes' time, and the kernel has a tenth.

## What the fixes since `bf22d2d2` cost

The two builds above are within each other's range. At 102,000 the later one took 2 to 5% more CPU a write, in three pairs of three.
A request ID's system call is 1.8 to 2.4% of the load's threads, about 0.5 µs a write, and stays, since any pool of random bits would be copied by a fork or a resume.

## What we tried

| | result | kept? |
|---|---|---|
| A stream's unanswered calls lie in the order of their arrival, and not in a hash table | Their share of a full node's thread: 2.3, 2.3 and 3.3% before, and 0.9, 0.7 and 0.9 after | yes |
| A ticket shares its group's reference to the keyspace | 2.2, 2.1 and 2.6% before, and 2.3, 2.6 and 2.7 after, on one thread | no |
| The SDK keeps its calls' serial numbers and timers in a small array, and prefetches calls before it ends them | The dispatcher's share of an overloaded client: 41, 44 and 47% before, and 43, 40 and 41 after | no |

Waves, on the quiet machine:

| at 42,000 writes a second | the zone's CPU a write, µs | p99, ms | kept? |
|---|---|---|---|
| twelve stripes in every wave | 102, 104, 103 | 34, 37, 23 | |
| **a stripe for each 100 calls** | 98, 99, 100 | 46, 35, 23 | yes |
| one for each 250 | 92, 94, 101 | 37, 48, 24 | no |
| no wave under 500 calls | 91, 92, 90 | 44, 51, 35 | no |
| each thread begins with the same stripes | 102, 103, 102 | 45, 29, 23 | no |

| offered 120,000 | the zone's thousands of writes a second |
|---|---|
| as it was | 102, 108, 121 |
| a stripe for each 100 calls | 107, 131, 122 |
| each thread begins with the same stripes | 108, 123, 133 |
| three threads in a wave | 109, 139, 119 |
| huge pages | 112, 131, 133 |
| eight arenas | 103, 117, 117 |
| a beat of up to 2 ms | 117, 124, 131 |

The first row ran a minute before the others each time, and the clients were full, so none of those stands out. On twelve machines at three times the customer's load, no waves at all saved a tenth of the CPU, and failed 121,000 requests in three runs, against 340.

## Through each interface

Before and after the two changes that were kept and the wider window, in three pairs with no link-time optimisation. Each figure is pairs of a put and a get in a second, on `edgeward dev`. Nothing differs beyond the noise.

| | before | after |
|---|---|---|
| Go, 128 callers, 80 bytes | 37,900; 32,400; 29,300 | 37,200; 32,600; 37,600 |
| Go, two callers, 1 MB | 239, 228, 215 | 220, 132, 227 |
| TypeScript, 80 bytes | 24,200; 25,400; 24,000 | 23,800; 18,200; 24,900 |
| TypeScript, 1 MB | 100, 98, 90 | 98, 42, 94 |
| HTTP, one caller, 80 bytes | 695, 660, 723 | 624, 403, 649 |
| the same in four more pairs, in the other order | 651, 732, 695, 965 | 664, 734, 798, 988 |
| HTTP, 1 MB | 93, 102, 96 | 101, 81, 106 |
| Rust, on three nodes, with 20 values of 1 MiB among 5,000 writes a second: the p99 in ms | 18, 18, 26 | 19, 19, 21 |

The second run after them was slow through every interface, HTTP too, which uses none of the changed code. Python and C# were not timed.

## What is left

- **Shedding at the door.** A client in excess holds every call for 200 ms, by which time it has left the cache. It could fail a call at once if its partition's line is already that long. That changes what all the SDKs promise, and was not built.
- **A node that leads a twentieth of its site's writes takes half a core,** since most of its cost is for each turn.
- **A recovery excuses a flood of many partitions** for up to twelve seconds, as it must the load that a zone's return brings. A standing backlog of them is never excess, since an import with many calls under way looks the same.
- **A full thread** still limits a hot partition or an arriving crowd. Overlapping a wave with the next turn's input was not tried.
