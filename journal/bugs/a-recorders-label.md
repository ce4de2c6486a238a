# A recorder's one label lost its past, its start, or a group

**Found by** a tester.

**How it showed.** No rewind reached before the recorder's last start. A first write that landed after its repeat stopped all rewinds. Two recorders that started together left a group that nobody read.

**Cause.** One file was written again and again, and held the group and the only start.

**Fix.** The label names only the group. Each span has empty notes of its own, and nothing is written twice with different bytes. A group is noted before it is added, so a loser's is found and removed. A conditional write was not used, since some stores lack it. A name from the location was not either, since two machines may each have a `/backups`.

**Test.** `a_span_ends_once_another_may_have_begun` and `recorders_that_first_start_together_end_with_one_group_and_write_no_file_twice`.

**Cost.** `bf22d2d2` rewinds from such a trail only once its own recorder has run there.
