# A restart let old disks heal from each other again

**Who found it.** A tester, in [the fix for that](old-disks-that-healed-each-other.md).

**How it showed.** A zone's disks were put back, and passed while the one keeper that knew was paused. Two were restarted before it woke. It proved the third old, which healed from those two at once. With all three restarted there was no verdict at all.

**Cause.** A sealed run named no silent keeper, although a seal speaks only for the last run. And one keeper's word counted only against the last run.

**Fix.** A run that claims its mark before all its keepers have answered is *provisional* in the disk's history. So is each run after it, until one has heard them all, has healed or is vouched for.
A keeper's word counts against any run that only provisional ones have followed, and a run after a provisional one names its silent keepers even if it is sealed.

| also weighed | why not |
|---|---|
| Let every sealed run name its silent keepers | After an ordinary roll beside a dead keeper, no old disk could vote or heal |
| Let a keeper's word count against any run | One that returns would condemn a disk that has healed, or was vouched for |
| Keep the doubt in the seal | A second reboot would end it |

**Tests.** `in_every_order_of_runs_a_late_keeper_is_named_and_heeded_until_the_disk_has_healed` takes the real history through every order of up to seven restarts, reboots, futile runs and healings. The model `late_verdicts` shows that naming the keeper is enough. The story is `nor_does_it_after_its_nodes_have_restarted`.

**Cost.** One more log record after a reboot. It uses a bit of the mark that a disk's own history left clear, from level 5 on.

## Three more ways to end it

Reading found that the doubt still ended after 32 runs, at any restart before `finalize`, and once the silent keeper was drained. The simulator showed all three.

| cause | fix |
|---|---|
| Every run after the reboot was provisional, so the history could not tell which to keep | The bit now marks the run whose *end* is in doubt, which is only one that a start with no seal followed. Such a run is never dropped. With 16 of them, the next such start waits for all its keepers |
| The bit waited for level 5 | `bf22d2d2` stores that bit and never reads it in a disk's own history, so it needs no level. A run of that release on the disk keeps it too, for 32 runs |
| A keeper that was relieved no longer counted as unheard | It is asked until it answers, is removed, or its zone is given up. A start in doubt asks every node that is draining |

**Tests.** The test of the history now has runs of 32 restarts, and replays its log at each start. The stories are `nor_does_it_after_its_nodes_have_restarted`, `nor_before_the_cluster_is_finalized` and `nor_once_that_keeper_is_draining`.

**Cost.** Two more records after a reboot. Beside a dead keeper, an old disk heals only once that is removed, where a drain used to do. A node's 17th reboot beside it needs its mates or a word.

## A keeper that another node displaced

**Found by** reading the last fix. A keeper is also relieved when a node is added or undrained, and is then not draining. A restart forgot it, so its word never came.

**Fix.** The disk already remembers its keepers. While it is in doubt, one that is unheard stays on that list in place of its successor, and a start in doubt asks the whole list. That needs no new record. Asking every node would let any dead one stop all healing.

**Test.** `late_keepers::nor_once_another_node_has_displaced_it`. The story of a drained keeper had come to expect only the partition's members to be old, since the zone's fourth disk had written nothing. Now it writes too, and the whole zone must be old.

**Cost.** The successor is not *known* meanwhile, so it is blank if it loses the mark. A dead keeper that was displaced holds up healing until it is removed, as it did until the next restart.
