# A resumed node votes before it has asked

**Who found it.** A tester, with an image of a process's memory.

**How it showed.** A leader was saved, confirmed writes with one mate for 3 s, and was resumed from the image. That mate had died, and the other had been cut off. The two confirmed writes on the old state.

**Cause.** A peer's frame shows a resume, but the node does not wait for one from a peer that knows. With one zone no live peer knows.

**A first attempt.** After standing still for a second, a node took no message and sent none for any partition, until all its mates or half of its keepers had echoed a new question. It left its frames to them uncounted,
or a few lost questions would have caught up with what its copy had sent. Requests waited in the admission queue. That stopped the loss on real nodes, with one zone and with three.

| story | what it showed |
|---|---|
| `starvation::late_nodes_leave_the_lead_of_busy_partitions_too` | A node that is late for every turn never finished asking. Mended by asking only after the first such gap. |
| `keepers::a_pin_whose_move_cannot_be_listed_is_not_tried_for_ever` | A dark zone and one dead node leave no majority of keepers. Mended by taking half. |
| `review::a_dead_nodes_wrong_clock_does_not_second_the_leaders` | With one zone, a jump of the wall clock just after a mate's death stopped the zone. Mended by going only by the monotonic clock there. |
| `seals::so_does_one_that_thaws` | Three nodes alone must serve if one dies as another freezes. No node can tell that from this loss, so one of the two must give way. |
| `overload::a_long_dip_leaves_no_request_unanswered`, `giving_way::the_replacement_of_a_silent_node_gives_way_only_until_it_is_urgent` | They failed, and were not traced. So that attempt was taken out. |

**Fix.** The rule is the same, but far fewer pauses come to it, and a run that cannot finish asking does not stay in that state.

| what the first attempt met | now |
|---|---|
| Late turns counted | Only 2 s in which no thread ran count. A thread that does nothing else looks at the clocks, and a sleeper is woken promptly on a busy machine |
| Three nodes must serve if one dies as another is paused | The host can tell a stopped process from a stopped machine: SIGCONT ends the gap, and the kernel's count of the thread's looks is the one that the process remembers. That is as good as a seal, for the same minute |
| A jump of the wall clock stopped a zone | The node asks, and goes on if too few answer |
| A node that waits needs a status, a word and a way out | After 5 s it starts again in its process, with a lapsed seal. The restart rule then decides, and `status` and `vouch` work as ever |

Writing the model showed two more holes in the first attempt. A peer that has restarted has lost its count of frames, so its answer says nothing. And mates that were resumed together agree, so a node that is asking answers only other zones.
While it asks, its seal counts as lapsed, or a kill would end the doubt. The questions are `RunWanted`, which `bf22d2d2` answers, so it needs no level.

A tester then stopped a zone for good with a pause of 3 s: another zone was dark, and three keepers of six were no majority. A majority is needed only against a copy that was vouched for, which takes a minute. So half end a shorter standstill.
Going on beside peers that were silent before the standstill is not safe, since one may have come back for the image's run alone.

**Tests.** The model `resumes`, the simulator's `standstills`, and the server's `sentinel`. `so_does_one_that_thaws` is unchanged. The tester's image of a real process is refused, with one zone and with three (the cases `mended-resumed-volume`).
With every pause of half a second taken for a machine's, 169 of 200 seeds passed. The other 31 ended because a request that the node already held was answered late, by up to 3 s, since the inquiry prolongs the pause. On real nodes, reads were served 0.3 s after a freeze.

**Cost.** One thread that wakes four times a second, and two more readings of a clock in each turn. After a machine's pause the node turns requests away for 100 ms and a round trip.
Beside a dead mate, it then waits for that mate or a word if the cluster has one zone, or it hears under half of its keepers. A pause by a cgroup's freezer sends no signal, and counts as the machine's.

## What is left

| the resume is missed if | the history that looks the same | refusing in both would |
|---|---|---|
| No clock shows 2 s | It never stopped, or was starved for a moment | Take a round trip to another zone before each vote |
| Only the wall clock shows it, and too few answer | The clock was set beside a dead mate | Let a wrong clock stop a zone |
| The mate that voted is dead, and half of the keepers were cut off from the image until the resume | It was paused beside a dead mate | Make every such pause wait for an operator, in every cluster |
| The whole machine was saved while the process was stopped, and is resumed within the minute | The process was stopped | Do the same to every stop and restart |
