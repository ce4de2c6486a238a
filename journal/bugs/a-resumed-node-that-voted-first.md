# A resumed node votes before it has asked

**Who found it.** A tester, with an image of a process's memory. It is open.

**How it showed.** A leader was saved, confirmed writes with one mate for 3 s, and was resumed from the image. That mate had died, and the other had been cut off. The two confirmed writes on the old state.

**Cause.** A peer's frame shows a resume, but the node does not wait for one from a peer that knows. With one zone no live peer knows.

**What was tried.** After standing still for a second, a node took no message and sent none for any partition, until all its mates or half of its keepers had echoed a new question. It left its frames to them uncounted,
or a few lost questions would have caught up with what its copy had sent. Requests waited in the admission queue. That stopped the loss on real nodes, with one zone and with three.

| story | what it showed |
|---|---|
| `starvation::late_nodes_leave_the_lead_of_busy_partitions_too` | A node that is late for every turn never finished asking. Mended by asking only after the first such gap. |
| `keepers::a_pin_whose_move_cannot_be_listed_is_not_tried_for_ever` | A dark zone and one dead node leave no majority of keepers. Mended by taking half. |
| `review::a_dead_nodes_wrong_clock_does_not_second_the_leaders` | With one zone, a jump of the wall clock just after a mate's death stopped the zone. Mended by going only by the monotonic clock there. |
| `seals::so_does_one_that_thaws` | Three nodes alone must serve if one dies as another freezes. No node can tell that from this loss, so one of the two must give way. |
| `overload::a_long_dip_leaves_no_request_unanswered`, `giving_way::the_replacement_of_a_silent_node_gives_way_only_until_it_is_urgent` | They failed, and were not traced. So the fix is not in the product. A threshold of a few seconds is the next thing to try. |
