# What a lost zone costs after its first second, and a lost node in its first

## The problem

We timed `9ab94d48` in the city, once for each row. No run failed a request elsewhere, and every history passed. But a lost zone's repair never ended, and most targets for latency were missed.
Times are in ms. "Later" is the bystanders' p99 in their worst 5 s, from 2 s after the loss.

| scenario, disks | healthy p99 | later | recovery p50, p99 | repair |
|---|--:|--:|--:|---|
| `zone-loss`, shared, 100 s | 24 | 328 | 750, 1,262 | unfinished after 65 s |
| `zone-cut`, shared, 50 s | 26 | 627 | 717, 1,114 | unfinished after 32 s |
| `zone-loss`, memory, 20 s, under `perf` | 19 | 75 | 807, 1,286 | |
| `zone-loss-in-use`, the same | 12 | 44 | 430, 610 | |
| `node-loss`, memory, 12 s | 10 | 10 | 301, 369; `local` p99 365 | |
| `site-loss`, the same | 11 | 10 | 272, 342; `local` p99 317 | |

Some bad seconds had syncs of only 15 to 49 ms, so the disk was not the whole cause. We then counted each class of work on each node, every 100 ms. `2320fec8` has those probes.

## What we found, and do

| found on the busiest survivor | now |
|---|---|
| It sent refills at 5 to 10 MB/s, and an idle node at 90. Refills waited during any *storm*, which is any frame with over 16 messages for the backlog. The commits of unfilled partitions are such messages, so the wait kept its own cause alive. | Refills wait only in an outage's first 2 s. |
| 256 repairs waited for those refills, and each planned again every 40 ms. | One that nobody waits for plans again after half its age, and at least each second. |
| Each lost frame, of two to four a second, visited every partition that waited for a refill. | A leader that awaits only silent members, or those whose snapshot is in line, is set aside. |
| The census worked out the needed nodes for each of 5,000 partitions with a few configurations. | It does so once for each kind. |
| A client left a silent node at 160 ms, and most elections began only then. Its neighbours knew at 55 to 85. | `ReplyBatch.down` names it, and a client whose own ping is overdue leaves at once. |
| A zone that paused for a moment had all its idle partitions copied. | Their elections and rescues wait until the alarm has lasted 400 ms, or a request comes. |

That wait showed an older fault, in four of a story's 32 runs. If a dark zone's leader was missed before its mates, the members passed its requests among themselves, and left them with one that was not first in line.
They took about 600 ms instead of 300. The story had passed because its few idle partitions elected at once. A member now keeps to the first successor that it knows of.

A neighbour's word alone never moves a call, since only the link between those two may be cut. Nodes send no batch of their own for it, which would put a shared wake-up on every stream.

## Each step, in a small city

It had 24 nodes on twelve cores, disks in memory, 10,000 idle partitions in the dark zone, 14,000 writes a second, and repairs after 8 s. The outage lasted 23 s. Each row is one run with seed 1, built without link-time optimisation.
The cores were nearly full, so "later" mostly shows the zone's return, and is noisy.

| | writes' p99 in the outage | later | recovery p99 | unrepaired at the end, of 11,800 |
|---|--:|--:|--:|--:|
| before | 62 | 213 | 848 | 2,600 |
| fewer plans, and the cheaper census | 64 | 89 | 844 | 3,900 |
| and an eighth of the quantum for routine work | 36 | 97 | 639 | 2,800 |
| that, and a stream's target of 60 ms for 20 | 34 | 41 | 746 | 2,800 |
| the eighth, refills that do not wait, the setting aside and the alarm's wait | 52 | 74 | 750 | **0 after 19 s** |

On the busiest thread, fewer plans took the timers from 6,500 a second to 1,500, and from 18% of its time to 8%. A visit of the census fell from 15 µs to 9. The setting aside cut the visits for losses from 15,000 a second to under 7,000 during the refills.
**None of those three shows in the latency by itself.** Quicker refills cost latency while they last.

## The city again

This was `2320fec8`, which lacks the last change to routing, and lets the first 400 ms of a wave elect together. **The code as it shipped has not run in the city.** One run each, with the seeds and lengths above:

| scenario, disks | routine quantum | healthy p99 | later | recovery p50, p99 | failed elsewhere |
|---|---|--:|--:|--:|--:|
| `node-loss`, memory, with probes | an eighth | 11 | 10 | 212, **253**; `local` p99 **253** | 0 |
| `site-loss`, memory | an eighth | 10 | 10 | 197, **264**; `local` p99 **235** | 0 |
| `zone-loss`, memory | as it shipped | 14 | **48** | 561, **922** | 0 |
| the same, with probes and under `perf` | an eighth | 17 | 99 | 709, 1,204 | 0 |
| `zone-loss-in-use`, memory | an eighth | 13 | 41 | 385, 672 | 0 |
| `zone-cut`, shared, with probes | an eighth | 39 | 1,028 | 733, 1,106 | 0 |
| `zone-loss`, shared, with probes, **on a host that took a third of the CPU** | an eighth | 66 | infinite | 954, 1,638 | **983,000** |

That `zone-cut` had repaired nine tenths when the zone came back. Its worst seconds had a sync of 374 ms, but seconds 2 to 6 reached 717 ms with none over 33, where `9ab94d48` had 234.
We do not know whether the eighth, the probes, the earlier copying or a slower disk did that.

## What failed

- **An eighth of the quantum for routine work** (`3caf48c4`) won in the small city, and showed no gain in the real one. A node that is always behind never naps, and took over 3,000 turns a second. The runs differ in their probes too, so this is no proof. It is not shipped.
- **Our wrong guess** for the slow refills was the stream's window, since their rate was about that of its floor. A target three times as long changed nothing.

## What is left

- **The targets for a zone are still missed:** recovery under 800 ms, or 500 for partitions in use, and bystanders within twice the healthy p99. Ten runs of ten without a failure have not been made.
- **The streams' window turns delay into failure.** It is 40 divided by the node's delay in seconds, so 400 at 100 ms. The hot site's client sends 18,000 requests a second, and needs more than that once they take 25 ms.
  In the run that failed, its window kept falling under 200 for 35 s, and it served a third of its load, while the servers used 12 cores of 32. In `zone-cut`, 464 ms of the p99 were spent on retries.
- A survivor's thread is full for about a second, and its profile is flat. Fresh memory is the largest item, at 5%. The cohort's promise (`058b41a2`) was not measured again.
- `Strain`, `is_recovering`, `Tactics` and `is_short_of_cpu` remain, and routine work still begins nothing on a starved node. `chaos` on one core [has not been compared again](shares-under-repair.md#a-ration-on-a-starved-node).
- A move of an idle partition that has just lost its second zone may wait out the alarm's 400 ms.
