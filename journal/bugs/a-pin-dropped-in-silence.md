# A restore dropped a pin and told nobody

**Found by** a model that tested the restore fixes from outside. No release has it.

**How it showed.** A restore beside a dead site was killed and run again. Neither run named the partition that had lost its pin. `lost restore` never named any.

**Cause.** The names were printed only at the end of a run, and `lost restore` discarded them.

**Fix.** Each is named before its partition opens. `lost restore` exits with 3 too.

**Test.** `recovery::outages::a_restore_that_is_killed_has_named_the_pins_that_it_dropped`.

**Cost.** None.
