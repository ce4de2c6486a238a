# What the simulator found

## The problem

The model checker covers one partition's `paxos`. Everything around it (liveness, routing, repair,
the boot check, copies) was new and had run only on calm clusters.

## Choices

- **Durability is judged from the disks, with no quorums.** The check keeps its own account of the
  records that each disk has synced, and counts nodes per zone, again whenever a disk drops or
  overwrites a slot. It shares no logic with the protocol. With DPaxos's collection planted, it
  fails at the drop, long before any client could notice.
- **Faults that end have no budget.** Only lost disks and lasting faults are held to (f_d, f_z).
  The first plan budgeted every fault, but safety is promised regardless.
- **Ambushes.** A step of a move lasts a round trip, so faults wait for its message.
- **Each seed switches some faults and operations off, and favours others.**

A seed is about 13 simulated seconds and 900 checked operations, and costs 0.15 s of a core.

## Bugs, worst first

| what went wrong | why | fix |
|---|---|---|
| A rolled-back disk voted. | A replaced disk with an empty log skipped the boot check, having "no past". But a rollback can reach that very state. | Every disk asks its zone. |
| A write that was refused as safe to retry was committed afterwards. | A repeat of its forwarded frame reached the leader's next life, which had forgotten what it had seen. | A forward names the life it is for, and a peer's earlier lives keep their windows. |
| A good disk was set aside. | Any failed read counted as damage. | Only damage does; other errors stop the process. |
| A node on a blank disk said, finally, that a keyspace did not exist. | It served from the founding catalog. | It turns the client away while its catalog may be old. |
| A partition had no leader for over 20 s. | Three candidates each needed a large copy from one node, and outbid each other before any copy ended. | A trial vote yields to a candidate whose copy is arriving. |
| Repairs across many zones never began. | Each peer's answer set off a sweep, and two sweeps made the node forget the peer that had answered first. | A watch holds for at least half a second. |
| With a witness zone dark, a partition handed off to itself every few seconds, for ever. | Dead peers that nobody watched were forgotten, and unknown peers count as up. | A dead peer stays watched, and a plan that changes nothing is dropped. |
| A node that could speak but not hear was never replaced. | Only a node that watches a peer could say that it was deaf to it. Our first fix, to watch whomever it asks, missed a second path, which took about 10,000 more seeds to find. | Every frame says whether its sender hears the receiver. |
| A spare node was never used. | It had last been heard saying that it was leaving. | What an unwatched peer said is forgotten. |
| Replicas were left behind, three ways. | The directory's copy of a floor had no leftovers, which erased the real list. A member whose newer disk the leader had not met counted as gone. News of a retirement was sent only once. | Each is mended, and followers now ask, 32 partitions every 15 s, whether their leader still leads. |
| Members waited over 90 s for their copies. | Copies for a move that could not yet begin took the bandwidth, even after it was cancelled. | No warming until the floor has risen. |
| A move was refused for 3 s after a cluster's first start. | A peer first met while it checked its disk counted as having failed. | It no longer does. |

Five of these have a story in `regressions.rs`. Four of the stories were seen to fail with their fix
taken out; the retirement is now mended twice over. No seed has ever shown two values in a slot, a
lost write or a stale read.

## Where the simulator itself was wrong

- It scanned for the last time while writes were still under way.
- It wanted members to hold a leader's leftover slots from an earlier ballot, and a leader for a
  name that had been created again but never used.
- It took a write committed after a retirement for applied.
- It stopped a removed node, which a server does not.
- A script's call began in the same microsecond as the last one ended, so the history took them to
  overlap, and missed a planted stale read. Only planting it showed that.

## Planted mistakes

Runs that failed, of 300 seeds for each:

| mistake | runs |
|---|---|
| voting before the sync | 214 |
| collecting at the first accept | 115 |
| proposing after a handoff | 92 |
| electing on one data group | 12 |
| reading unconfirmed | 1 |
| collecting newer data | 1, by a panic |
| the other six | 0 |

We had expected more. Our guess is that the trial vote hides the other six, since it brings a
candidate the intents before it stands: a promise made a candidate expand in only 112 of 6,908 runs.
So the simulator is weak on exactly the races that the model checker is strong on, and neither
replaces the other. The tests plant the first five, the stale read with a story.

## The long runs

At first a busy machine allowed only 62,906 fresh seeds, and none of those failed.

| code | seeds | note |
|---|---|---|
| `ab79df0` | 15,000, from 1,000,000 | 204,396 simulated seconds, 13.1 million operations; one seed in 20 run twice |
| `4ed1ba6` | 47,906, in six stretches from 2,000,000 on | no seed run twice; those still running when a stretch's time was up are not counted |

The first 15,000 ran on code that still had the rollback bug, which a single seed among the usual
2,000 hit, on one commit. The duelling candidates were also hit by one seed on one commit, and were
mended after both long runs. So a clean run of this size does not rule out a safety bug.

The 2,000 seeds of the tests take 281 s of CPU, and took 49 s on the same busy machine.

## A last long run

100,000 more seeds, from 91,000,000 on, ran on the last three versions of the code, up to `391cf39`. No one
version had them all. None broke safety. Four failed the
check that the cluster recovers:

| seed | what happened | |
|---|---|---|
| 91004178 | A move was declared with a member whose disk had just turned out to be replaced. One more failure in that group then left the intent with no quorum. | fixed, with a story |
| 91056878 | A partition's first leader died before its other data member had heard of it, and that member was the node being asked. It never took the floor, so it never stood. | fixed, with a story |
| 91015430 | A repair copied a large partition to three nodes at the seed's 1 MB/s, and was still making progress at the deadline. Some pages were sent twice. | [fixed](slow-copies.md), with stories |
| 91064463 | A candidate fetched a large partition at 1 MB/s from a node that went on serving five other copies of it, so the election took over 20 s. | [fixed](slow-copies.md), with stories |

## After cold reads and confirmed creations

Of 10,000 fresh seeds on `e5c0c38`, two failed, and of 16,000 after their fixes, one. A further bug was found by reading, and no seed could have shown it.

| | what happened | |
|---|---|---|
| by reading | An idle partition that was not in memory never expired a key, and never retired. Its timer had the head fetched; the head's arrival only set the timer again; and by then the head was forgotten. So it fetched for ever. No check demands that an expiry happens. | fixed, with two stories |
| 710011555 | A creation that had lost a whole group [acknowledged writes before its repair](confirmed-creations.md#what-we-missed). | fixed, with a story |
| 710010931 | A false alarm. The history dated a key's expiry from the first attempt at its put to be *answered*, and here a retry overtook the attempt that had been applied. | It now counts from each attempt that was not refused |
| 720031240 | The two ends of a lost handoff outbid each other 1,300 times. Each last knew the other as leader, so neither took it for a candidate to wait for, and both ranked first. Both had to fetch a copy, which takes longer than a trial. | An outbid candidate now always gives its rival time. With a story |
