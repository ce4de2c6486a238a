# A keeper that had been dead was excused, and it alone knew

**Who found it.** A tester.

**How it showed.** Snapshots of eight volumes were taken while the ninth node was down. It came back, and writes went on. After a power cut the eight were put back, and the ninth booted 25 s late.
Six of 16 partitions served without confirmed writes, and 12 once it was back. `871cc16f` waits.

**Cause.** The disks had that keeper as [gone](../gone-keepers.md), so the start did without it.

**Fix.** The rule is deleted. A start with no witness waits for every keeper. Any relief has this history, since the snapshots have the relief too.

**Tests.** `a_keeper_that_was_long_dead_and_answers_last_is_not_outvoted`, with a keeper that is 12 s late. The model `silent_keepers` no longer has an exception in its property.
The story that demanded service beside a long-dead keeper now demands the wait, and its end by a start or by an operator's word. Another demands no wait once the keeper is removed.

**Cost.** After a power cut of several zones, a dead host holds up the nodes that it keeps. With one such host in three zones of four, 40 of 48 partitions refused when that was last measured.
`status` names the fewest nodes to vouch for, and `EdgewardNodeLongDown` asks for a dead host to be removed.
