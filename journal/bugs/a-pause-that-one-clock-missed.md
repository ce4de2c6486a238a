# A read from nearby was older than it said

**Who found it.** A tester. The fault model had assumed it away.

**How it showed.** A node was paused for 10 s, which its monotonic clock did not count. It then gave a value that was 10 s old, with an age of 0.1 s.

**Cause.** Ages were measured by that clock alone, although the wall clock and the peers showed the pause.

**Fix.** `AgeClock` in `server/nearby` adds every step forward of the wall clock or the agreed time, and ignores steps back. If both of the node's clocks stand still, nothing shows the pause until the next poll of the time.

**Test.** `nearby::tests::a_pause_that_only_the_wall_clock_or_the_peers_show_counts_and_no_step_back_undoes_it`.

**Cost.** A batch of reads looks at two more clocks. After a jump, kept answers are read from their leaders again.
