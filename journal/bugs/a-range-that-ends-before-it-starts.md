# A held empty range made a live key expire

**Who found it.** Two models that tested the fix for [expiry under a hold](expiry-under-a-hold.md).

**How it showed.** A watcher was told twice of one expiry, and a key with an hour to live was deleted.

**Cause.** Expiry looks between the held ranges. Those before and after `z..a` overlap, so it met keys twice. The first visit made a provisional deadline final, and the second removed the key.

**Fix.** An empty range divides nothing.

**Test.** `a_range_that_ends_before_it_starts_makes_no_key_readable_twice`.

**Cost.** None.
