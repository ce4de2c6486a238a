# A rewind trusted the trail up to a restore

**Found by** a tester.

**How it showed.** A rewind to just before a lost zone lacked acknowledged writes and kept half of a trade. A recorder that was 100 ms behind was enough.

**Cause.** A `restored` record was taken to mean that the feed had given all before it. After `lost restore` it has not, and no gap says so.

**Fix.** From level 5 on, `restored` names the version that it replaces, and names none after a loss. Such a break is a doubt, unless the recorder had noted before the loss that it was past the moment. The same goes for a match that was lost with no record, which its registry shows.

**Test.** `recovery::rewind_breaks::a_rewind_reaches_before_a_lost_zone_only_as_far_as_the_recorder_had_come`, and `across_lost_zones_and_salvages_it_is_exact_or_it_refuses` in the rewind's model.

**Cost.** A recorder asks every node for its lag twice a second, and writes and deletes one empty file every 10 s. A moment within an outage needs `--accept-loss` even after a salvage, since one replica cannot show that it had everything.
