# A watcher that was 160 s behind

**How it showed.** A watcher that was cut off for 160 s was told `changes_gone`.

**Cause.** The history held 5 minutes, but was dropped 60 to 120 s after the leader had last seen a watcher.

**Fix.** It is still renewed every minute, but each renewal lasts for 370 s. So does the marker of a name that is watched before it exists.

**Test.** `a_watcher_that_is_away_for_almost_five_minutes_misses_nothing`, in `crates/sim/tests/sim/pins.rs`, and its like in `absent_watches.rs`.

**Cost.** A partition keeps changes for about 4 minutes longer after its last watcher has left, and if it is deleted it retires that much later.
Two stories waited for the old 120 s to pass before they looked for leftovers. Each now waits the 250 s longer. So does the one that must outlast its first marker, which had gone on passing without a renewal.
