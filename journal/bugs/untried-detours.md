# Only two zones were tried for a detour

**Found by** a model that tested hangs from outside (H6).

**How it showed.** Of five zones one lost its links to three. All writes to it failed, although both ends reached the fifth.

**Cause.** `third_parties` always took the two nearest zones that this end reaches.

**Fix.** Each probe tries one more zone, by lot, or the one by which the peer is heard. Taking turns could keep the two ends out of step for ever.

**Test.** Simulator `bad_links::any_zone_that_both_ends_reach_serves_as_a_detour`.

**Cost.** A fifth frame for each probe, with five zones or more. With many zones and one way through, finding it takes about a second for each zone.
