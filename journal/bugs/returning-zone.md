# A zone's return failed requests

**How it showed.** In `zone-loss`, [2,445 to 8,368 requests failed as `overloaded`](../runs/the-city-after-the-rewrite.md#what-got-worse) within seconds of the zone's return, where 618b08f failed none.
We had put that down to a verdict of excess. A trace showed that most of them had simply got no credit until their cutoff.

**Causes.** The nodes that had taken over kept 256 handoffs under way. Those raised the followers' lag, the lag closed the clients' window, and nothing slowed the handoffs.

- A partition waited for its turn with the priority that it had when it joined the line. Thousands had joined while the zone was silent, so their moves back ran as critical repairs although they lacked no disk.
- The number of routine handoffs took no notice of the delay.
- By reading, the lag was also measured on the Accepts of handoffs. Those wait in the follower's backlog, which clients' Accepts pass.
- A node that had slowed down, and then served just over four fifths of its usual rate for half a second, was taken to be offered too much. The simulator's slight slowdown showed that on one seed in ten.

**Fix.** A partition whose priority has fallen joins the right line when its turn comes. The limit on routine handoffs [falls with the window](../../docs/internals/flow-control.md#handoffs-give-way), and faster than it. The lag is measured only on
partitions that are settled. A slowdown lasts until the node is back at 95% of its usual rate. The repair of a lost disk is not slowed.

097da27 had given a slow node 2 s in place of 480 ms to hand off its leaders, on the guess that the busy nodes were being deposed. That was not the cause, and `slow-site` and `slow-node` had failed a few requests since. It is undone.

**Tests.** `a_partition_that_lacks_no_disk_gives_up_an_urgent_turn_and_waits_for_a_routine_one`, and `giving_way::a_drain_gives_way_to_clients` with `the_repair_of_a_lost_disk_does_not`. `nor_is_one_that_then_recovers_only_in_part` is in `flow`. The change to the lag has no test of its own.

**Cost.** Drains, pins and moves back to a zone take longer on a node whose delay is over 10 ms: at 40 ms it has 4 under way, and not 64. A dip again holds some hundreds of elections in some of its runs.

**Not confirmed at scale.** We had three cores of a crowded machine, on which 16 nodes and the load did not fit. With the first two fixes, one run of a smaller `zone-loss` failed 33,079 requests after the return, where runs of the old code
failed 0, 1,355 and 14,019 at 7,500, 9,000 and 10,000 writes a second. Later both were overloaded from the outage on: at 8,500, the final code failed 40,499 after the return and the old code 36,933. A trace showed the busiest nodes still replacing a node of their own zone, which the scenario kills at its start. That repair becomes urgent after 40 s,
just as the zone returns in a run of 45 s, and it gives way to nothing. A run of the city must show what is left. One run of `slow-site` at 3,000 writes a second failed no request. We did not run `slow-node`.

## What that left

A review taught the simulator's overload mode to cut off a neighbouring zone and bring it back. Its four nodes are four times as slow as usual, and repairs begin after 5 s and not 20.

The fix holds for the moves back. With 1,500 regional partitions and 2,000 requests a second, 38% of the requests were late during those moves with the priority check and the limit taken out.
`the_moves_back_to_a_zone_that_returns_delay_few_requests` allows 10%.

Requests still fail if the zone is busier. With 2,500 partitions and 3,300 requests a second, three seeds failed 170, 1,565 and 1,570 around the return, and one partition in place of the 2,500 failed none.
They had waited for credit until their cutoff. Three kinds of work give way to nothing:

- The elections that take the partitions over. They took about 4 s, in which a third of the load piled up. One seed failed 1,020 requests with no return at all.
- The repair of partitions whose members have long been silent, which keeps that backlog from clearing.
- At the return, every leader sends its `Collect` to the members that missed it. One node that led 933 partitions got 4,900 answers in a second and a half.

We did not slow the first two, since partitions are down or in danger until they are done. The third could be paced, and we had no time to try it.

## The second attempt

We counted each node's messages, its time in each class of background work, and each verdict of excess, in the simulator and in the city.

**Causes in the city.** In one run, 19,728 of the 19,734 `overloaded` failures came from four verdicts of excess. One verdict fails every call that has waited for over 200 ms, so it can fail thousands.
Three came a second after the return, on streams whose usual rate was under 20 calls a period and whose demand was now 600 to 1,300. The fourth came during the outage, at 3,087 against a usual 809.
Nobody was sending more. The load had moved to those streams, just when their nodes were busy with the aftermath. Whether a run fails none or 20,000 is therefore
largely chance, and we found nothing that points to the earlier fixes. That machine was crowded, and over half of its cores' time went to other programs, so these runs show causes and no figures.

**Causes in the simulator.** There no stream was judged, and calls waited for credit until their cutoff. The two nodes that follow most partitions had turns of 100 to 190 ms. Besides the elections, they were busy with:

- Checkpoints, for about a tenth of their time. A few late turns make a node count as short of CPU, which cut its window of log to an eighth at once, and so made nearly every partition overdue.
- Sweeps that only counted, for nearly as much.
- A commit for each election, to record it, and another in the directory.
- Up to 256 handoffs each, to replace members that were only silent.

**Fix.** A node tells its streams when it is [recovering](../../docs/internals/flow-control.md#stall-or-excess), and they then wait as after a stall. The work above, and the elections that no request waits for,
[give way](../../docs/internals/flow-control.md#background-work-gives-way). The window of log shrinks over 30 s. Nothing gives way on a node that has a lost disk to replace.

**Attempts that failed.** The figures are the failed requests of five seeds of the simulator's story, against 172 to 1,950 before.

1. Pacing the publications, the repairs and the `Collect`s gave 0 to 888. But the replicas of the returned zone then asked for their floors with pre-votes, which cost more than the `Collect`s had. Those are not paced.
2. Spreading the elections as well gave 27 to 637, and spreading them from the first moment gave 421 to 1,088. The zone had too little to spare, until the checkpoints, the sweeps and the records gave way too.
3. With those, and with the elections as they were, 6 seeds of 15 still failed 1 to 843. With both, none of 15 failed any.

**Tests.** `overload::a_busy_zone_fails_no_request_when_its_neighbour_returns`, which now allows no failure before the return either; `the_load_that_a_zones_return_brings_waits_and_is_not_refused`;
`the_elections_that_give_way_to_clients_are_still_won_within_ten_seconds`; `giving_way::the_replacement_of_a_silent_node_gives_way_only_until_it_is_urgent`; and
`load_that_a_recovery_brings_is_excess_only_after_twelve_seconds` in `flow`.

**Cost.** On a node whose delay is over 20 ms:

- An idle `regional` partition of a silent zone may have no leader, and its data in one zone only, for up to 7.5 s longer. Its first request then waits for the election.
- A silent member is replaced more slowly between 20 and 40 s of its silence.
- The directory's hints and a partition's list of moves follow an election later: by up to 40 s for each thousand partitions on the node.

A real spike that meets a recovery is refused at its calls' cutoff, or after twelve seconds, and not within one. A zone that has too little to spare still fails the calls that wait until their cutoff:
with an outage of 3 s in the same story, one seed of five failed 5.

**It still happens in the city.** [Three later runs](../runs/what-the-fixes-cost.md#earlier-measurements), with this fix, failed 0, 0 and 25,079 requests after the return. We have not traced the third.
The simulator showed the same outcome with a tenth more load than the story above: 21 requests failed, and none if the zone stayed up.

## The third attempt

With twice the partitions, the simulator failed as many requests as the city: 9,473 to 19,902 with 5,000 partitions, 4,400 requests a second and an outage of 9 s. We counted each node's messages and steps in each second.

**Causes.**

- The limits counted handoffs, but the time went elsewhere. Elections, resends and sweeps each kept their share of the thread, and the messages that they sent cost several times as much again.
  Turns took over 100 ms, so the clients' window stayed at its least, and clients alone gave way. Elections were put off only after half a second, by when most had begun.
- The node that followed most partitions was then found slow. It handed off all that it led at full speed while its followers elected in its place, which was a second storm.
  That happened on some seeds and not on others, as the failures in the city did. [The city has shown it too](../runs/the-city-after-the-rewrite.md#what-got-worse).
- A node that led few requests gave way to nobody, although its lag closed its neighbours' windows.
- A stream was excused only if its own node had a storm. With few partitions, the surge at a return was judged to be excess on one seed in three.

**Fix.** The scheduler gives the sources of a storm [a fifth of their time](../../docs/internals/flow-control.md#background-work-gives-way), whatever the node leads. That replaces the putting off of elections.
A node that is busy with an outage finds no further neighbour slow. Every node counts as recovering for 10 s after a zone has gone or come back.

| partitions, requests a second, outage | failed before | failed now |
|---|---|---|
| 2,500, 3,600, 3 s | 21, and none on four seeds | none on five seeds |
| 5,000, 3,600, 9.5 s | 1,898 to 1,976 | none on five |
| 5,000, 4,000 and a surge, 9 s | 5,915 to 7,213 | none on five |
| the same, 14 s | 5,509 to 8,685 | 0, 0 and 1 |
| 5,000, 4,400 and a greater surge, 9 s | 9,473 to 19,902 | 9 to 794 |

The last zone has no time for its clients and for its elections within 10 s. With no end to the elections' giving way it failed 0 to 21, but [an idle partition's leader](../../docs/internals/protocol.md#when-it-elects) is promised by then, so we kept the end.

**Tests.** In `overload`: `a_zone_with_little_to_spare_fails_no_request_when_its_neighbour_returns`, which was the known issue, `a_zone_that_returns_among_the_repairs_fails_no_request`,
`many_elections_are_won_within_ten_seconds_and_fail_no_request` and `the_load_that_a_zones_return_brings_waits_on_nodes_that_have_little_else_to_do`.
In the cluster's scripts: `a_node_that_is_busy_with_an_outage_finds_no_further_neighbour_slow_and_clears_none`.

**Cost.** A node that really becomes slow during the storms of another zone's outage keeps its leaders until they have passed. On a busy node, timers and resends are later meanwhile.
A real spike within 10 s of a zone's loss or return is refused late.

**Not traced in the city.** We had no quiet machine for it, so that these were the causes of its 25,079 failures is an inference.
Two pairs of runs of a smaller `zone-loss` (12 nodes, 15,000 partitions and 6,000 writes a second on four cores) failed no request after the return, with the fix or on a build from before it.
Their recovery p99 was 4,751 and 1,319 ms with it, against 3,473 and 1,122. The machine was crowded, but **the fix may well slow that recovery**.

## Refused as `not_serving`

One run of the audit's `five-zones` (seed 390312125), on a machine whose load reached 288, failed 54 requests as `not_serving` while a zone returned. Its logs were not kept.
That is not overload. By reading, a running node gives it to a client only if its disk has kept it waiting for over a second or is out of room, or if it is starting, stopping or untrusted. A peer's `not_serving` is never passed on.
We found no way for another zone's return to cause any of those, so we suspect the machine's shared disk or cores, but **have not shown that**.
The seed kept that promise in three more runs on a build from before it, one of them on a real disk, in four returns in a row, and in one run with the fix above.

**Review.** A second reader found nothing that starves, by reading. Work that gives way keeps a fifth of its time and at least one step of each turn, and a node is lenient only until 3 s after its last storm.
In the simulator, a leader that turned slow just as another zone went dark was replaced after at most 8.2 s, against 2.5 s with no outage.

## The city after the third attempt

**It still happens.** [Three runs of `zone-loss`](../runs/what-the-fixes-cost.md#98a802c3-on-a-busy-host) at `98a802c3` failed 17,560, 0 and 1 requests after the return. In turn with them, `d9b77cb` failed 54,069, 72,897 and 3,074. No run gave a wrong answer.
The bad run's commonest error was `overloaded`. It had seed 1977918449, which had failed 25,079 before this fix, and the hypervisor took 7.5% of the cores' time, against 6.5% and 1.9% in the other two.
We have not traced it, so we do not know whether the seed or the host matters. It is one of the README's known issues.

Recovery from the zone's loss had a p99 of 1,057 ms against 856, which is 23% longer. Before this fix it was 8% longer, on a quieter host. That fits the fear that the fix slows recovery, but other fixes came between.

**The test.** `overload::known_issues` has the last zone of the third attempt's table: 5,000 partitions, 4,400 requests a second, an outage of 9 s, and a surge of 4,000 at its end. Two seeds failed 1,144 and 27 requests,
all as `overloaded`, from 2 to 6 s after the return. With no outage, the same load and surge failed none on five seeds of six, and 20 on the other. With it, all six failed 27 to 1,165. The return is not the whole cause: with an outage of 20 s, failures began in the same second, just after the repairs had become urgent.
That zone has no time for its clients, its elections and its repairs together, and the last two are promised or protect data. We made no fourth attempt.

The test's control, the same load with no outage, was first run on one seed, and then allowed to be clean on any one of six. A review found that too loose. Then a seed counted only if its own control was clean, and at least three had to be.
A further review found that this let the other seeds refuse any number. So all six count again, and none may refuse more after the return than its own control fails.

## The fourth attempt

At `b41a581b` the city failed 35,989 to 316,386 requests after the return. We read what had changed on that path since `98a802c3`, and found no regression. The zone in that scenario is cut off and not restarted, so it makes no survey.
The scheduler's new shares apply only while repairs come first, which takes a lost disk. `d9b77cb` had also done worse on that day's host.

**Causes in the city.** A `zone-loss` of 24 nodes, 13,000 partitions and 7,500 writes a second on three cores failed 1,233 requests during the outage and 28,402 after it. We counted each node's handoffs and messages in each second.

- The scenario kills a node of each other zone at its start. In a run of 45 s the zone returns 41 s after that, with the warm-up. So the dead nodes' repair becomes urgent a second before the return.
  Two leaders then went from a few handoffs under way to 256 each, until the load ended.
- A repair chose the best configuration, and so also moved the data back to the zone that had returned. Those moves, with three more snapshots each, gave way to nothing.
- The returned replicas that had not been sent their floors asked with pre-votes: up to 15,000 messages a second in another run. We left that as it is.

A profile of those seconds was flat, and the cores were full.

**Causes in the simulator.** The story ends before any repair is urgent. Its two busiest nodes lacked only a few percent of their time, and gave more than that to work that could wait:
turns for placement, which never gave way, the sweeps after the return, and places in the queue of elections that another node had won already.

**Fix.** An urgent repair changes only the lost members, if the zones that it has are sound. The move follows as routine work. While a node that is busy with an outage holds its clients back,
placement and the sweeps that can find no lost disk get [a twentieth of their time](../../docs/internals/flow-control.md#background-work-gives-way). One step passes over up to 16 elections that are over.

**Attempts that failed.** Deferring only placement, or only the sweeps that count as well, left failures on some seeds. So did fewer repairs of silent members at once, which would also leave more of them to become urgent.
Deferring timers helped, but clients wait for some of those, so we did not keep it.

**Tests.** `overload::a_zone_with_nothing_to_spare_fails_no_request_when_its_neighbour_returns`, which was the known issue, and `giving_way::an_urgent_repair_takes_no_move_back_with_it`.

**Cost.** Such a partition needs two handoffs and not one, and its writes go to a further zone for longer. On a node that holds its clients back during an outage, moves back and the repairs that are not yet urgent can begin some seconds later.

**It did not end the failures of the smaller `zone-loss`.** At 7,000 writes a second, two runs with the first of those fixes failed 19,803 and 3,691 requests after the return, and two without it 18,118 and 20,763.
All four had an early form of the other fixes. The machine was crowded: the first two were slower before any fault, and failed 5,704 and 83,021 during the outage, where the others failed under 1,000. So these runs show no gain.

## The city after the fourth attempt

[Three runs of `zone-loss`](../runs/what-the-fixes-cost.md) at `563c1719` failed no request after the return, and 347 to 415 during the outage. One had seed 1977918449, which had failed 17,560 to 63,780 on earlier code.
In turn with them, `d9b77cb` failed 22,951, 29,276 and 3,912 after the return. No run gave a wrong answer.

That does not show that the failures have ended. The hypervisor took under 1% of the cores' time in those three runs, and earlier code had [clean runs on a quiet host](../runs/what-the-fixes-cost.md#earlier-measurements) too.
We did not run `b41a581b` beside them, so we cannot tell how much is the fix, and how much the host. Bystanders' writes still had a p99 of 1.8 to 3.1 s, and latency was not back to normal in the 9 s after the return.
Recovery from the zone's loss had a p99 of 999 ms against 860.

## Urgent repairs

An urgent repair used to give way to nothing, since a node that has been silent for 40 s may well have lost its disk. That was the worst time for bystanders.
`overload::known_issues` shows it with 7,500 partitions, in a zone with nothing to spare. The last 6 s of the story are urgent.

| while repairs are urgent | requests refused | repairs begun in the story |
|---|---|---|
| as before | 421 | 3,757 |
| snapshots keep to their receivers' pace | 421 | 3,757 |
| 48 or 16 handoffs at once, for 256 | 551, 44 | not counted |
| **handoffs and snapshots keep the small share of a turn that they had before** | 4 | 1,929 |
| that, with 32 handoffs | 4 | 1,861 |
| that, with 16 handoffs and the pace | 4 | 1,574 |

We had expected the number of handoffs to matter most. The small share applies only while another zone is dark or has just returned, clients are held back, and no disk is known to be lost.

## What is left

A few requests are still refused, and nearly all are late. The price is a repair at half the pace on a node that is that busy. `zone-loss` has not measured either.
