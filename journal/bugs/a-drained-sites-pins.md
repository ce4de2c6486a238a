# A restore dropped the pins of a drained site in silence

**Found by** a model that tested upgrades from outside.

**How it showed.** Partitions that were pinned to a drained site were restored with no pin. None was named, and the command exited with 0.

**Cause.** Only a pin that had been tried was reported, and a drained site is not tried.

**Fix.** `restore` and `import` name every pin to a site of this cluster that they pass over, and exit with 3.

**Test.** `outages::a_pin_to_a_drained_site_is_named_too`.

**Cost.** None.
