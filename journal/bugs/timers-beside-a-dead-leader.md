# A timer was 8 s late when its leader died

**Who found it.** Our own measurement.

**How it showed.** An idle partition waits 6 s for a silent leader unless it has timers. Its followers did not know of one that had just been set, or of any after they had restarted.

**Cause.** They noted a timer only as they applied it, which they do late, and kept the note in memory.

**Fix.** When the leader fails, a follower also looks in its unapplied slots. From level 5 the note is saved in the partition's row.

**Test.** The two stories `failover::nor_does_one_…`.

**Cost.** A partition that has once had a timer never waits for its leader again.

**What is left.** A partition that was saved before `finalize` has no note until it is next given a timer.
