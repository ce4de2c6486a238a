# An erasure waited for a restore that nothing makes

**Found by** a tester.

**How it showed.** After a whole restore and a lost zone, `erase` failed for each player of that zone.

**Cause.** The replaced edition's partitions are written off, and never restored.

**Fix.** `erase` passes over a partition that an edition which does not serve has written off.

**Test.** `a_player_of_a_lost_zone_is_erased_although_a_replaced_edition_has_written_her_off`.

**Cost.** One more listing for each name and old edition.
