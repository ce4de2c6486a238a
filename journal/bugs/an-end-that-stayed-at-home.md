# A match that finished in its birth zone comes back with a backup

**The fix is back, at level 4.** A finished match no longer comes back in place, and a whole restore revives it in a new edition, which has no epitaphs. So no revival can meet one. A keyspace that is being dropped leaves none.

**Found by** a model that listed the losses which the manual admits.

**How it showed.** A match was backed up, finished and retired in one zone. That zone was lost, and `lost restore` brought the match back.

**Cause.** Only a match that finished elsewhere left an epitaph, since one for every match would load the directory with all that registries keep from it.

**What was tried.** Only a backup can bring a match back. So in `70c2abc0`, its leader noted in the log that a backup had read it. A match with that note, or one that was restored, left an epitaph wherever it ended.

**Test.** The bug is open. `a_match_that_finished_where_it_was_born_stays_so_when_that_zone_is_lost`, in `recovery::known_issues`, is an expected failure.

## Why the fix was undone

**Found by** a model that tested the fix from outside.

**How it showed.** A match was backed up and deleted, and retired at home. `restore` brought it back, and it took writes. Its zone was then lost. `lost restore` exited with 0, and neither restored nor named it, for 15 of 15 matches.
When the zone returned, it kept no fork. After another `restore`, it deleted its copies with their confirmed writes. `559070fa` restored them all.

**Cause.** Only a revival within the same generation deletes an epitaph. This one began a new generation, whose every trace went with the zone, so `Epitaphs::last_word` trusted the epitaph over the backup.

**Fix.** `70c2abc0` is undone, since losing a live match is worse than reviving a finished one and saying so. Deleting the epitaph after the revival would leave the same loss after a cut or a crash.
A whole fix has the directory record the new generation before it serves, in a way that a late epitaph cannot undo. That was not built.

**Test.** `lost_matches::a_match_that_was_restored_after_it_retired_at_home_outlasts_its_zones_loss_and_return`.

**Cost.** The first bug is back.

**The check.** A second model read the case `unheard-end`, whose match is now born in another zone. Its fault and verdict are the same, and its control again differs only by the cut. The expected failure above covers the birth zone.

## What is left

A match that retires outside its birth zone still leaves an epitaph that outlives its revival. The case `revived-abroad` shows the same loss for it, on `559070fa` too.
