# `lost restore` took ten seconds for each other keyspace

**Found by** the audit's `lost-zones` and `ends`, whose bound is a minute. `bf22d2d2` has it too.

**How it showed.** Beside six keyspaces that had matches in the lost zone, the command took 66 s. The partitions served after 3 s.

**Cause.** To name the trades that it may have cut, it lists every keyspace. Each listing waits for its registry in the lost zone, and they took turns.

**Fix.** Sixteen are listed at once. That case now takes 14 s.

**Test.** Only those scenes of the audit, since the suite times nothing.

**Cost.** It holds up to sixteen listings in memory.
