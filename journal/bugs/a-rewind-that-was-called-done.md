# A player's rewind was called done after another had undone it

**Found by** a tester.

**How it showed.** A rewind to one time, to another, and to the first again exited with 0 and changed nothing.

**Cause.** A partition said only that it had once taken that restore.

**Fix.** From level 5 on it tells a probe if a later one has begun. A restore of named partitions that has nothing left to load then fails, and says to give a new `--label`.

**Test.** `recovery::rewind_breaks::a_players_rewind_that_another_has_undone_is_not_called_done`.

**Cost.** None.
