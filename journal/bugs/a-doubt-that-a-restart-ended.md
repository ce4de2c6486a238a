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

**What is left.** Until `finalize` a restart still ends the doubt. So do 32 runs while that keeper stays silent, since the history holds no more.
