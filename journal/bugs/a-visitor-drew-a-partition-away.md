# A visitor drew a partition into a zone that was then lost

**How it showed.** Runs of a zone's loss failed requests for a few `local` partitions of live zones, for the whole outage. A tester traced it, and showed it on real nodes.

**Cause.** Three requests from another zone made a run, whatever the players had sent. Two could be reads, while the players went on reading, and retries counted too. The way back took twelve.

**Fix.** A write counts once. A read at home cancels a run's reads. Leaving a zone that has sent eight writes takes four requests, of which three may be reads. If the new place sends nothing, three bring the partition back.

A model had one request a second, 2% of them from visitors in two zones:

| | seconds abroad in 2,000 hours | p99 of following a commuter, s |
|---|--:|--:|
| before | 776 | 10.69 |
| the reads and the way back | 63 | 10.69 |
| and four requests, two of them reads | 0 | 10.96 |

The last row made 6 of the simulator's 400 commuters late, where it allows 4. They were waiting for a second write, hence the third read.

**Tests.** `visitors_keep_a_partition_abroad_for_next_to_no_time` and `a_partition_whose_visitor_has_gone_comes_back_as_quickly_as_it_left` in `demand`, and `placement::a_write_that_is_sent_again_and_again_moves_nothing`. The tester's three cases pass.

**What is left.** Four requests over 1.5 s, with none of the players' between, cannot be told from their leaving. Hedged reads have no ID, and count each time. A pin prevents both.
