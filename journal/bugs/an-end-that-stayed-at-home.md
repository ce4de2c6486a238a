# A match that finished in its birth zone came back with a backup

**Found by** a model that listed the losses which the manual admits.

**How it showed.** A match was backed up, finished and retired in one zone. That zone was lost, and `lost restore` brought the match back.

**Cause.** Only a match that finished elsewhere left an epitaph, since one for every match would load the directory with all that registries keep from it.

**Fix.** Only a backup can bring a match back. So from level 3 on, its leader notes that in the log before it lets a backup read it. A match with that note, or one that was restored, leaves an epitaph wherever it ends.
At home it retires only afterwards. A retired leader holds its requests, so waiting there would stop a zone that is cut off from answering.

**Test.** `lost_matches::a_match_that_finished_where_it_was_born_stays_so_when_that_zone_is_lost`, and `a_match_that_a_backup_has_read_leaves_an_epitaph_from_its_birth_zone_after_a_cut` in the simulator's `matches`.

**Cost.** One more commit in a match's first backup, and one write to the directory at its end. While the directory is out of reach, such a match retires only when its lifetime is over.
[An end during a cut is still lost](what-a-lost-zone-takes.md).
