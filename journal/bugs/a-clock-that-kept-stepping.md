# Wall clocks that kept stepping stopped a zone

**Who found it.** A tester of disks, who stepped the processes' real clocks. It came with [the inquiry after a standstill](a-resumed-node-that-voted-first.md).

**How it showed.** The clocks of a cut-off zone stepped 3 s ahead every 4 s, and writes failed for all 33 s of that. In a cluster of one zone, a node that was killed a second after a step then waited for a dead mate.

**Cause.** A step may be the only sign of a resume, so the node asks its peers, and goes on after 5 s if too few answer. Each step began those 5 s again. And its seal counted as lapsed meanwhile, although it would have gone on anyway.

**Fix.** After a step it waits 2 s, which no later step renews, and keeps stamping its seal. If it goes on unanswered, it heeds no step until its clock has had none for a minute.

**Tests.** `wall_clocks_that_keep_stepping_stop_a_cut_off_zone_once_and_briefly` and `a_process_that_is_killed_after_such_a_step_serves_beside_a_dead_mate`. On real nodes, writes now failed for 2.0 s, and the killed node served.

**Cost.** A resume that only the wall clock shows is also missed if its peers take over 2 s to answer, if the process is killed before they do, or if it falls in that minute.

## What is left

One step still stops a cut-off zone, or a group with a dead member, for 2 s. Not asking would miss every resume that only the wall clock shows, and a mate that was silent may have come back for the image's run alone.
