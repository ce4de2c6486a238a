# A node cut every timeout short long after a freeze

**Found by** a model that looked for hangs from outside.

**How it showed.** For 80 s after a freeze of 40 s, a node gave each request a quarter of its timeout.

**Cause.** The whole freeze counted as lateness, which faded only by half of the time that passed.

**Fix.** Once a node has been timely for 1.2 s it is not starved, and its lateness is at most the 50 ms at which it would be.

**Test.** `lateness::tests::an_hours_freeze_is_forgotten_after_two_timely_seconds`.

**Cost.** A node that freezes again some seconds later has kept no time in hand for the calls that it has read.
