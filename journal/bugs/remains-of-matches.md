# A registry began in the wrong zone, and kept births that nobody led

**Found by** a model that tested a live game from outside.

**How it showed.** The first `local` issue for a dark zone succeeded, and put the match and that zone's registry elsewhere. And a node that was killed while it issued matches left some 20 entries in the registry for good.

**Cause.** A registry was placed like any partition, as near as failures allowed. Only a match's leader removes its entry, and a birth whose creator died has none.

**Fix.** A registry with f_z = 0 waits for its zone, unless its keyspace may not live there, or the zone has been given up.
A registry's leader [sweeps](../../crates/shard/src/routing/sweeps.rs) it: it asks for each name that is listed 30 s after its lifetime and result time, which ends it.

**Tests.** `a_first_issue_for_a_dark_zone_creates_nothing_elsewhere` and `an_abandoned_birth_leaves_its_registry_after_its_lifetime` in the simulator.

**Cost.** A registry is read once by each new leader, and at most once a minute while its names fall due.
