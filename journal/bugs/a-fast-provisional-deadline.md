# A provisional time to live kept the error of a fast clock

**Found by** a model that tested a game's use from outside.

**How it showed.** A lock of 5 s was set in a zone that had restarted while cut off, with clocks an hour fast. It was still held 45 s after the links and clocks were mended.

**Cause.** A deadline that was made final never came before its first guess.

**Fix.** From level 3 on it is the agreed time plus the time to live. That is never early, since the write came before.

**Test.** `a_provisional_deadline_keeps_the_error_of_a_fast_clock_only_below_level_3` in `store`.
In one rerun of the case the lock was gone.

**Cost.** The `expires_at_ms` that a client has seen can move earlier.
