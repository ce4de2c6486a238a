# A visitor waits a second for a node that died long ago

**Who found it.** The lab's [`disrepair`](../runs/disrepair.md#the-writes-of-a-second). It is open.

**How it showed.** A write from another zone took 845 ms, where 42 is usual, 30 s after its partition's leader had died and been replaced.

**Cause.** Other zones are not told of an election, and a node that is not monitored is found dead only after the time that a connection may take.

**An attempt that failed** ([the patch](a-stranger-that-had-died.patch)). A node that forwards to a leader which it has not lately heard also asks that one's successor where the partition is, and sends the request again if that names another. Unlike the cures that were weighed before, it sends no request twice to a live leader.

The write took as long as before. A reply corrects a hint's leader and not its members, so the node that was asked had left the group, and its answer was only a pointer. Following pointers would take requests away from live leaders, since a hint with a corrected leader still has its old ballot.
Each first contact would also dial a second stranger. A cure must begin with replies that bring the ballot and the members.

**Test.** `failover::known_issues` in the simulator.
