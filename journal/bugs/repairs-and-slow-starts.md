# Repairs still lose the race on one core

**This is open.** `taskset -c N edgeward lab run scenarios/chaos.toml --seed 7005 --duration 900s` is to lose nothing in five runs of five. Since [the third attempt](#the-third-attempt) [three of thirteen runs failed](#runs-after-the-review),
[later code does worse](#the-last-runs), all runs leave a few matches without a quorum as far as we looked, and [slower nodes](#test) still lose the race. [Two earlier attempts](repairs-first.md) made repairs come first.
[The fourth](repairs-that-waited-for-surveys.md) found that they mostly waited for surveys, and has the latest runs.

## Runs

All are release builds with seed 7005, on one core each. The machine's other 25 cores had a load of 130 to 400 throughout, and we have no run on an idle machine to compare with.
The count is of the 2,000 partitions that took no write in the 30 s after the faults.

| code | load for | data | unavailable afterwards |
|---|---|---|---|
| `77720d93` | 900 s | seven runs on one disk | **908, 1,007, 964, 1,245, 1,408** |
| the same, beside a loop that took a sixth of the core | 900 s | among those seven | **1,499, 561** |
| `77720d93` | 300 s | three to seven runs on one disk | **439** |
| `8a943c55`, the second attempt | 300 s | among those | **916, 652** |
| `77720d93` | 900 s | in memory | **30** |

We stopped other runs early. Those with extra logging counted the replicas whose floor had no quorum of disks left.

| code | data | stopped at | replicas without a quorum |
|---|---|---|---|
| `02840303` | three to seven runs on one disk | 470 s | about 3,000 |
| `02840303` | alone on the disk | 440 s | 32 from 180 s on, and 57 at the end |
| `02840303`, twice | in memory | 410 s | 29; 1,270 |

Runs of `607112e0` and `d9b77cb`, and three more of `02840303`, all on the shared disk, were stopped before they gave a count.

## What they show

- **The detector's and the Restart rule's changes up to `77720d93` are not the cause.** Side by side, the code from before them did no better.
- **A shared disk makes it many times worse.** The threads of the log, of saves and of starts waited in the kernel's throttle of writes. One start took 44 s, although replays had only 2.5% of the core.
  Nodes that wait for their disk are not late for their turns, so repairs came first for only a sixth of that time.
- **The partitions really lack their disks.** We looked at one run, a minute after its faults. Of the 2,000, those that a serving node found with a lost disk and no leader had no quorum, with three disks in doubt. No node awaited a report.
  Some hundreds of matches had their quorums and still did not elect. They seem to have waited for a registry that was itself lost, which we did not confirm.
- **Repairs wait for starts.** `chaos` starts a node every 2.5 s. A start needs little CPU, but gets only one thread's share of a core that twenty nodes keep full. In memory, half of the starts took over 7 s until the node served, and a tenth over 13 s.
  A group that has lost a disk can do nothing while either of its other members is away, and each start brings new elections.
- **Once behind, the nodes make work for themselves.** In one such stretch they sent 4,100 pre-votes and 4,400 questions to the directory and the registries a second, and won 46 elections.
  A run that kept up sent 1,100 and 340, and won 137. A pre-vote that times out forgets its answers, and every sweep has each overdue or withheld name ask again.

## Experiments

These builds had switches and extra logging, and were not committed. Their data was in memory, unless the table says otherwise.

| base | change | result |
|---|---|---|
| `02840303` | A starved node's window of log is 4 MiB, and its saves keep their priority. That halves the time until it has replayed. | passed, 900 s; a second run lost 3 |
| `02840303` | Repairs come first whether or not the node is late. | passed, 900 s |
| `02840303` | Three mixtures of those with longer timeouts | nothing lost when stopped at 440 s |
| `891f52fb` | The short window, in two forms. Four runs, one of them alone on the disk. | 129 to 1,732 replicas without a quorum when stopped at 550 s |
| `891f52fb` | The short window; refusing watches again; both; and the short window with fewer pre-votes and inquiries | 1,939; 655; 2,011; 777, stopped at 470 to 550 s |
| `891f52fb` | Two mixtures of those, with repairs first whether or not the node is late | 4 and 14, stopped at 550 and 470 s |

One pass each proves little. But **`891f52fb` is clearly worse than `02840303`**: all eight of its runs that put repairs first as usual fell far behind, and no changed build of the older code did.
Serving watches is not the reason. We suspect [the second question to reporters](news-that-did-not-arrive.md), since nodes that had every report still abstained for 10 s or more.
Pages of reports stood out in the profile then, so those questions probably wait behind repeated pages.

## The third attempt

**Causes and fixes.**

| cause | fix | test |
|---|---|---|
| A starting node repeated its question for a page of reports after 120 ms, and every repeat was answered in full. The cluster sent 99 pages a second, of which 39 were taken. | The asker adds its timeout margin to the wait, and a page is sent again only once the sender's margin has passed. That sent 30 for 28. To the Restart rule it is only a lost question. | `a_late_node_sends_a_page_again_only_once_its_margin_has_passed`, in `shard`, for the sender's half |
| A start replayed about 15,000 records. | A starved node's window of log is 4 MiB, however much it saves. A start replays about 6,000, and half of them end after 2.3 s and not 4.3. | none of its own |
| Repairs came first for only half of the time. A node that has just started or leads little is not late, and the others stopped as soon as they had caught their breath. | A node among [many starved peers](../../docs/internals/flow-control.md#repairs-first) counts as starved. | `a_node_among_many_starved_peers_puts_repairs_first_until_none_is_behind`, in `cluster` |

At 380 s, a run with none of them had 469 replicas without a quorum, two with only the sender's half of the first had 3 and 441, and one with the first two had 14.

**Runs.** These are all that we made of `8bfd5b5a` with the three fixes, with no logging added. They ran at the same time, for 900 s, with a load of 130 to 340 on the machine.

| core | data | unavailable afterwards |
|---|---|---|
| whole, five runs | in memory | 0, 0, 0, 0, 0, with no violation. The last missed the target for struck leaders, with 48 of 50 |
| a sixth taken by a loop | in memory | **far behind** from the fifth lost disk on; stopped while it read back, with no count |
| whole | on the disk | **none measured**: it could not place a partition within 90 s, before any fault. Four nodes were each found slow about a hundred times, and we do not know why |

**Cost.** `chaos` on one core serves 23 to 41 writes a second. A node that has been short of CPU for 13 s saves more often, which we did not measure under a large state.
A node with time to spare refuses clients while five of its peers, and a quarter of them, put repairs first. It then counts as one of those for its own peers, so that can spread, until no node is behind with a repair that still advances.

**What is left.**

- Two thirds of the pages that are taken are whole reports asked for again, twice a second at first, whatever the margin.
- Four more changes were tried together, and left 777 replicas without a quorum where a run beside them had 1,939. A pre-vote kept its answers when it timed out, a replica that abstains held none,
  only partitions one disk from their end retried quickly, and a node had at most 32 inquiries open.
- A start syncs each segment of its log twice, which is slow on a crowded disk.

## The review of the third attempt

Somebody who had not written the three fixes tried to break them, and changed two.

- **Nodes kept each other refusing after they had time again.** Each counted as starved because five of its peers put repairs first, and they did so because of it. One stall of a whole zone
  would have had it refuse every request to the end of a repair, which for a large disk is hours. Five slow peers also made a healthy node refuse.
  A node now needs its own evidence too: within 30 s, it or most of its peers must have been late. Tests, in `cluster`: `nodes_that_have_time_again_do_not_keep_each_other_refusing`
  and `a_healthy_node_serves_while_only_a_minority_of_its_peers_are_late`. The earlier test now has its peers answer late.
- **The shortest window also held with no disk lost.** A busy node with many partitions would have rewritten a page for nearly every write, and so stayed short of CPU. And a save drops a small partition's applied slots,
  so that a member that is behind needs a snapshot. The window is now that short only while repairs come first, when the node refuses writes, and for 30 s after.
  Test: `starvation::only_repairs_shorten_the_window_to_a_thirty_second`. The changes that watchers need are part of the state, so no window shortens them.
- A lost page of reports is still sent again. A question that is passed over does not put the next answer off, and no margin is over 2 s.

## Runs after the review

These are all that we made, for 900 s each. The machine's other cores had a load of 280 to 760. No other cluster of ours used the disk. Those marked † logged the replicas that had lost several disks.

| code | core | data | unavailable afterwards |
|---|---|---|---|
| the reviewed fixes on `c5b68381` | whole | on the disk | 0, 0 |
| | whole | in memory | 0 |
| | a sixth taken by a loop | in memory | 0, 0 |
| `7d621684`† | whole | in memory | 0, 0 |
| that and `427a55cc`, with [births let in](abandoned-births.md#while-repairs-come-first)† | a sixth taken by a loop | in memory | **failed**: stopped at 430 s, when 275 of the 2,000 had been seen with two disks lost |
| `36a6702d`† | whole | in memory | 0, 0 |
| | whole | on the disk | **1,056** |
| | a sixth taken by a loop | in memory | **failed**: far behind from 160 s on, and stopped at 450 s. A second had lost none of the 2,000 when we stopped it at 605 s |

The runs that ended had no violation, and served 25 to 38 writes a second. The first that failed was not behind: [a node gave up a failing disk](failing-disk-given-up-early.md) just as its mate's was lost.
The count leaves out matches. The runs with logging each left [a few abandoned births](abandoned-births.md#while-repairs-come-first) without a quorum, and one on the disk seems to have too. One `regional` match that had been written to lost its quorum as well, on the disk.

None of the 1,056 had been seen with two disks lost. Three matches or so still named lost disks, and a copy was given up during the count. We think that repairs therefore came first
for most of those 30 s, so that the writes were refused, and have not confirmed that. The run that fell behind did so before any disk was failing. We do not know whether chance or the changes since `7d621684` are to blame.

## The last runs

These are all that we made, for 900 s each, with no logging added. The machine's other cores had a load of about 100 to 330.

| code | core | data | unavailable afterwards |
|---|---|---|---|
| `3ece651b` | whole | on the disk | 0. It missed the target for struck leaders, with 34 of 50 |
| | whole | in memory | **1, 37, 254** |
| `ee34e41e` with the changes of `63a1f3fb` and `e6e8ffc0` | whole | on the disk | 0, with 39 of 50 struck leaders |
| | whole | in memory | 0 |
| | shared with work of the lowest priority | in memory | 0, and **2**, with 45 and 49 of 50 struck leaders |

At `3ece651b`, the failed runs' violations were all of partitions that could not be read back, and of a market whose transfers could not be finished. None was a wrong answer. We did not read the two of the later run.
The run with 254 fell behind after 170 s, and hundreds of its replicas named lost disks from then on. In the run with 1, a few replicas still named five lost disks each, over two minutes after the faults.
We have not traced them. The seven runs from the review to `7d621684` passed, and seven of the fourteen since have failed. So the changes in between, which add reports and a survey to a start, have probably used up the margin. We did not bisect them.

Replicas that cannot be repaired [did prolong the refusals](repairs-that-cannot-end.md), which is fixed. That makes no repair faster, and the last four runs are too few to show that it helped.

## Test

`starvation::known_issues::a_zone_with_one_turn_a_second_replaces_a_disk_in_time_although_its_mates_restart` is expected to fail. A zone loses a disk, its two mates are each away for 12 s, and one of them loses its disk after a minute.
Some hundreds of 1,500 partitions are lost. With a turn every 600 ms none is, which is a test too. The story has no matches and no clients, so it shows the outcome and only the first cause.

That story has since come to pass, and is a plain test. The expected failure has one turn in 2 s. A second model checked the change by reading, and accepted it: the old story and its bound are both kept.
