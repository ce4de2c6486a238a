# A feed was not told of the matches that ended with a lost zone

**Who found it.** A tester.

**How it showed.** After `lost restore`, a consumer's copy kept for good the keys of a match that was in no backup, or whose lifetime had ended in the outage.

**Cause.** Such a match was only written off, or left out of the rebuilt registry. No log was written, so no record was made. One that was born since the backup was named only in its own zone.

**Fix.** [Other zones copy a registry's names](../copied-names.md) if its keyspace has a feed. A registry keeps a name until every group has heard of its end, so the copy has just those that are owed a record.
Each that cannot go on is written off. The recovery's last step restores every match that is still written off to nothing, with an expiry that has passed. A group gets `gap`, `restored`, an empty `state` and a deletion, which any consumer understands.
A node takes that one restore even if the match's lifetime is over.

Another tester found the same for chosen names that had been deleted or erased in a lost home, before the group had read that. Those are listed until then too, so the copies of the directory mend it.

**Test.** `copied_names::a_group_is_told_of_every_match_that_ends_with_a_zone` has six: born there or not, backed up or not, outlived, and finished but unread.

**Cost.** Each such match leaves an entry and tombstones for good, as a restored one does. A zone that comes back keeps forks of them, also of those that are over.

## A recovery that never ended

That fix caused this, and a tester found it. Once the surviving nodes had forgotten any matches that ended at about the same time, `lost restore` failed at each run, and never printed its losses.
Such a node joins a name only if the registry lists it and has tracked it, and a rebuilt registry has tracked no older name. But no rebuilding loads a creation that has yet to be confirmed, so such an entry now counts as tracked.

Nodes of `bf22d2d2` refuse all this, so below level 5 the command leaves the matches that are over, and says so. A failure no longer ends the run: it is a warning, and the exit code is 4.
The test is `it_is_told_although_the_other_nodes_have_forgotten_matches_that_ended_at_that_time`.

## What is left

A match that was born in the last half second, or while the zone was cut off, is named nowhere else. A consumer in that zone may have its records all the same.
Take two histories in which the cut-off zone issues different matches, and is then destroyed. The rest of the cluster is the same in both, so no record by name can be made.

Holding a match's records back until its name has left the zone would close that, but a consumer with `--zones` is promised to carry on during a cut.
So a rebuilt registry now gets the entry of a stand-in, `~lost~ZONE~…`, which ends like the others. Its gap tells a consumer to check its copy, and needs no new kind of record.
It comes after every such loss, since nobody knows whether a name is missing. The test is `a_group_gets_a_gap_for_the_matches_that_nobody_can_name`. A registry that was itself never named gets none.
The expected failure is `copied_names::open_bug_a_group_is_told_of_a_match_that_was_born_during_a_cut`.

A keyspace that is confined to one zone has no copies of its registry either, since its names may not leave that zone.

A tester found that the stand-in of a replaced edition's registry comes with no `gap`, since its ID is later than the publication. Its other records come, so the manual asks consumers to heed any.

## An old edition in the lost zone

After a whole restore, a group hears that a name has gone from that name's partition in the old edition. `lost restore` gave up only the edition that serves, so what the old one had in the lost zone was never offered again.
A tester showed it on real nodes. A name that the new edition had in another zone was worse off: its records waited for the lost partition for good.

**Fix.** `lost restore` also writes off what the zone had of each replaced edition that a group has yet to read, and restores to nothing those names that the serving edition lacks.
A partition whose predecessor has been written off begins with a gap, and owes the keys. Other zones go on copying an unread edition's registries.
After a fence or a new directory, no such edition is noted as read, and its drop waits until the groups have all that is older.

| also weighed | why not |
|---|---|
| A new, sealed generation in the old edition | Its version comes from the time, so a consumer would skip the serving edition's records as older |
| Take no answer for none once any zone is given up | A partition that is only dark would then lose its order |

**Tests.** `feeds::a_group_gets_a_gap_for_each_name_of_an_unread_edition_in_a_lost_zone` and `so_it_does_if_the_directory_was_lost_too`. The second failed our first form, which heeded only fences.

**Cost.** One more survey for each unread edition. If the zone returns, it keeps forks of that edition too. Each name that is told leaves a tombstone.

**What is left.** Nodes that start on empty disks have nothing waiting, so the edition is noted as read before anybody gives it up. Below level 5 nothing says which editions are unread. A match that is over takes no restore.
