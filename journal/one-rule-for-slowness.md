# One rule for who is slow, and leaders off starved machines

## The problem

On separate machines, a site whose machine lost half of its time kept its leaders, and failed most of a run's failed requests. Its quiet neighbours waited for it too. Four causes showed:

- **Nobody was found slow during an outage,** nor by a node that had paused in the last 4 s. Two more exceptions excused a node that had taken over. Each stood for "it may only be busy".
- **A node that really was only busy was found slow** at any other time. It gave all its leaders to its followers, and idled while they were overloaded.
- **Steal under about a half was below the rule, or on its edge.** A node lost its leaders, then seemed well, and got them back.
- **A slow follower shut its leader's window.**

## What steal is

A script on each of 240 machines slept for 10 ms again and again. Steal is mostly a late wake-up: a thread that spins got 70 to 100% of its core on most machines that lost a third.
So the kernel's account of a thread hardly shows it. The mean lateness beyond 1 ms does, and it orders the sites' tails:

| that mean, µs | under 64 | 64 | 128 | 256 | 512 | over 1,024 |
|---|--:|--:|--:|--:|--:|--:|
| machines | 141 | 32 | 29 | 23 | 12 | 3 |
| median steal, % | 4 | 10 | 17 | 23 | 36 | 58 |
| median of the sites' write p99, ms | 38 | 60 | 99 | 193 | 541 | over 1,300 |

A node can measure the same on its own timers, and **its work makes no difference.** On one machine the busy node and the two idle ones had 1,044, 1,087 and 1,108 µs, and on a quiet one 2, 7 and 6.
At a third stolen they had 110 to 590, less than the script, and the thresholds follow the nodes' figures. In half the city on twelve cores no node passed 27.

## The rule

**A node is slow if it answers far later than its zone, and not for its own work.** It says in its frames which of two things keeps its thread: its own work, or its machine, with a grade.
That took three bits of the margin, from level 5. Below that a full node still refuses to call itself slow.

| the node | what follows |
|---|---|
| is full: inputs wait 700 µs for its work, and it has half a core | It sheds some leaders, and is not found slow |
| is starved: it is woken 128 µs late on average | It gives 256 leaders a second to [a far better follower](bugs/leaders-that-never-rested.md), and stays a follower |
| is late for any other reason, or 32 ms later than that | It is slow, as [before](leaders-follow-health.md) |

Leaders leave at one grade more than that at which they stay away. No follower that is slow or starved sets a window. A follower is replaced only if most neighbours find it slow, and never by a starved node.

## What each part gains

The nodes of one of three sites were stopped at random, on six cores, in builds without link-time optimisation. Pairs alternated on fresh seeds, and the older build is `09236fb0`.
The newer has all the parts, and each load calls on one.

| part | load, and figure | before | after |
|---|---|---|---|
| Leaders leave | stopped 55% of the time, 3 ms at once: that site's write p99, ms | 22.9, 21.4, 93.7 | 10.1, 17.5, 9.9 |
| | the same, with its clients stopped too (two pairs) | 46.1, 45.6 | 37.1, 37.1 |
| The window | a follower stopped 80%, 40 ms at once: the busy quiet site's p99 | 61.4, 35.1, 37.9 | 19.2, 20.1, 21.4 |
| | the third site's, which that costs | 18.6, 20.5, 18.3 | 20.5, 22.8, 21.9 |
| A full node | three nodes of one core, offered 70,000 writes a second: served | 41,217; 44,188; 43,532 | 53,687; 57,819; 52,156 |
| In a storm | the simulator: a node gets a third of its core during an outage, failed requests | 4,955 (one seed) | 0, 0, 0 |

The window's row is from before streams kept their credit on a node with time to spare, which probably takes most of that gain. We did not measure the two together.

On twelve machines, `peak`'s p99 was 45.6, 36.6 and 63.5 ms before, and 27.1, 26.9 and 50.2 with nearly these thresholds. Each run had other machines, with 9 to 17% stolen, so that is weak evidence.
At four times the threshold it was 32.3, 44.5 and 823.

## What we got wrong

- **Our first runs showed no gain at all.** The lab's clusters of several machines had [always run at level 1](bugs/lab-at-the-first-level.md).
- **A starved node was also slow.** On those machines nine of nine that lost over a third were then found so. Moves to their sites waited 15 to 28 s, and their replicas went to spare nodes on the same machine, at 6,000 repairs a minute. Hence the 32 ms, which have not run on such machines.
- We meant to grade by the p99 of the wakes. The mean is as telling, and needs only the four timers a second of a spare node.

## What is left

- **No site can be under 15 ms on those machines.** On the 20 of 240 that lost under 2%, a bare write's p99 was 22.7 ms, and the sites' 31.5. That is within twice the limit.
- A client on the starved machine keeps most of its tail, as the second row shows. In the lab every client shares its site's machine.
- A partition does not follow its players to a starved site, so `follow_p99_s` is infinite in such a run. It stays one hop away. A move to a slow site still waits, or fails.
- At three times the load, a zone's loss still failed 60,000 to 1,081,000 requests elsewhere in an early build, against 361,000 to 748,000. In the worst run the busiest zone was failing before the fault. A starved node keeps its leaders if no neighbour has room.
- Followers are not chosen by grade, so a quiet leader with two starved followers waits for one.
- `slow-node`, which is meant for eight cores, failed 42 requests on six, as 24 and 60 busy loops began. Its control ran on a crowded machine, and so says nothing.
- In 3 of 17 quiet runs of `peak` on `09236fb0`, one node shed about 1,200 leaders with no fault. That is not traced.
- Repairs and streams each still have their own test of whether a thread is full.
