# Copies that were given up were taken for saved

**Found by** a model that tested recovery from outside, and by reading.

**How it showed.** A zone was given up while silent, and came back with one disk of three. That disk dropped all 40 writes that were confirmed after the backup.

**Cause.** A replica guessed that it had been salvaged if its mates' disks were gone. Five more ways dropped a copy unsaved:

- A follower had accepted its first writes, and applied none.
- A second loss put another zone's name in the descriptor.
- A match that only the zone knew had no entry in the rebuilt registry, which looked like any other end.
- A `forks release` that had stalled dropped a later fork.
- `forks release` saved one copy of a partition, even if the forks were of two generations.

**Fix.** A copy is kept unless the recovery that read it says that it is saved, which it does just before the write-off. A release names the copy that it saved, and each generation has its own backup.
From level 3 on the catalog has the time of a zone's return. A match that was born there before then is kept, if it loses its entry and is not known to have finished.

**Test.** `recovery::given_up`, and `a_follower_that_has_applied_nothing_keeps_the_write_that_it_accepted` in the simulator's `lost_zone`.
A first attempt relied on the zone's fence. The test of two losses showed that a node hears its mates' reports before the catalog.

**Cost.** One more call to each node in `lost restore`. A node that restarts between that call and the write-off keeps a needless fork. So may one that the command line of `559070fa` recovers, or that missed the end of such a match.

**What is left.** A node drops such a match if it hears of the end before the fence, if the ID's time is after the return, or if only disks were given up. A damaged copy is dropped.
A fork that has applied nothing has lost its generation's first version. It is read as if its name were new, so a condition on a version in its first writes may come out otherwise.
