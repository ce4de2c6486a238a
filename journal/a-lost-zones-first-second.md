# Where a lost zone's first second goes

## The problem

In `zone-loss`, 22,000 partitions recovered in 920 to 970 ms at p99, against a limit of about 320 and a target of 640. The other zones' worst p99 was 130 to 230 ms, where twice the healthy one is the target.

## The timeline

Every node and the lab counted their work every 25 ms. The city ran on 32 cores with its disks in memory, for 16 s, and read nothing back. Eight nodes take over about 2,600 partitions each.

| ms after the loss | what happens |
|---|---|
| 0 to 200 | The SDKs send the writes, and the nodes forward them to the dead leaders. Half of them need a search first |
| 150 to 200 | The leaders are found down: 80 ms of silence, and then a question by way of a third zone |
| 200 to 400 | Seven to nine tenths of the requests reach their first successor, which campaigns. Turns last up to 60 ms, and the busiest node takes 2 or 3 in 100 ms |
| 400 to 700 | The threads are full. Of 100 ms, 30 to 40 go to the backlog, 10 to 20 to the census, about 20 to the rest of the flush, and the remainder to frames and sockets |
| 600 to 900 | The others arrive together, and only then begin their elections |

An election costs its leader 11 to 14 messages from the backlog, and the profile is flat: no function has 3%.

- **The quantum fed itself.** It is the time that went elsewhere since the last turn, and in a storm most of that is what the last quantum set off. A bystander's write waits for about eight turns.
- **Some requests need the directory, which may be failing over too,** through the same backlog of 8,000 messages. They are about 2% of all, and so can set the p99.
  Most need it because only one registrar of a zone was told of them, and one node of each zone is down.
- We took the directory for the cause of all the late requests, and [were wrong](#what-stands-in-the-way).

## What we do

1. During an outage the quantum is a quarter of the time elsewhere, and so stays at its least of 1 ms. After 2 s that ends on a node whose clients are held back: there only 4,985 of 5,000 idle partitions elected in time.
2. In the first 2 s the backlog has three times its usual share.
3. The root, the directory and the registries pass the backlog, and have the first line for elections.
4. Both registrars are told in a zone that holds a partition's data. That is one more message when a `regional` partition comes to a zone.

Nothing stored or sent has a new form, and no rule of the protocol has changed.

## Runs

Nine nodes on six cores, built without inlining across crates, with 5,000 idle partitions in the dark zone and 4,000 writes a second. Two nodes take over 2,600 each. Three rounds in turn, on fresh seeds, with a healthy p99 of 10 to 13 ms:

| ms | recovery p99 | bystanders' worst p99 |
|---|---|---|
| before | 721, 774, 807 | 60, 72, 69 |
| 1 alone | 754, 913, 696 | 25, 25, 25 |
| 1 and 2 | 627, 594, 664 | 38, 38, 38 |

So 1 helps the bystanders, and 2 takes some of that for the recovery. All rows have 3, which this city hardly needs.
One request failed elsewhere in the last run, and in one of two more with its seed, against none in four without the changes. It was for a `local` partition, and was looked up once a second until its deadline.
We take it for [one that a visitor had drawn](granted-snapshots.md#what-is-left) to the dark zone beforehand, and have not shown that.

The city, as for the timeline, on `0cb37072` with probes and a switch for each change. The runs took turns, on fresh seeds, and the hypervisor took under 0.7%. No request failed elsewhere.

| ms | healthy p99 | recovery p50 | p99 | bystanders' worst p99 |
|---|---|---|---|---|
| none of the four | 12, 12, 12 | 676, 680, 680 | 983, 979, 987 | 101, 75, 94 |
| all | 16, 11, 12 | 655, 602, 602 | **1,188**, 799, 807 | **99**, 43, 42 |
| 1 and 2, one run | 12 | 598 | 909 | 76 |

**So 3 and 4 have only that one run against them, and were not timed apart.** With 4, searches that no registrar could answer fell from 213 and 311 to 5 in the first 300 ms.
In the worse run with all, 468 searches gave up on their registrars after 40 ms and asked the directory, and turns still reached 60 ms. We do not know what began that.

One whole `zone-loss` on the shared disk, with all four, had no violation and no failure elsewhere. It recovered in 934 ms at p99, and **its repair took 44 s.**
Its bystanders' worst p99 was 126 ms against a healthy 14. That came after the first 2 s: over a third of their writes took over 30 ms from 5 to 10 s, during the refills. In memory those seconds had 26 to 42 ms, so the disk is our suspect.

## What stands in the way

**Both targets are still missed.**

- A tenth or so of the requests still reach their first successor only at 600 to 800 ms, with no search or redirect before. The SDKs send about as many extra calls just then, as the first answers return.
  So we infer that they waited for credit: a call that awaits an election holds its place in a window of about 2,000. That is the next thing to try.
- The rest is done at about 700 ms, and the threads are full from 200 ms until then. For 640, an election must cost a fifth less, or use a second thread.
- The cohort needs all of the leader's group to be found down. Until then partitions ask singly, which made 8,000 to 12,000 more messages.
- The busiest node's turns last 4 to 7 ms and not 2, since its input takes the rest. Many of the bystanders' slow writes come before any failure is found, while the lab starts its 22,000 calls.

## Tried and not shipped

One run each in the city, on `09236fb0`. All have a census that stands aside during the storm unless it is for a failure, and one step of timers a turn.

| also | stolen | recovery p50, p99 | bystanders' worst p99 |
|---|--:|--:|--:|
| nothing | 15%, 0.1% | 692, 1,098; 655, 983 | 153, 82 |
| the connections part from the node as the storm begins, with no helpers for waves | 1% | 676, 1,020 | 146 |
| a quantum of 1 ms, and forwards that take turns | 2% | 692, 1,008 | 43 |
| that, the backlog's larger share, and a window of at least 2,000 | 0.4% | 770, 1,065 | 36 |
| that, with the parting in place of the window | 0.1% | 631, 934 | 27 |

The parting is the best lead: in one small run it took the p99 from about 640 to 573. The census's standing aside and the forwards' turns did not stand out from the noise in the small city.

Our wrong guess was that lost frames made the nodes repeat thousands of Prepares. A node saw under 15 losses in that second, and hardly a message came twice.
The [cohort's promise](one-promise.md) was not tried again. Prepares are a tenth of the backlog's messages.
