# A feed is not told of the matches that end with a lost zone

**Who found it.** A tester.

**How it shows.** After `lost restore`, a consumer's copy keeps for good the keys of a match that is in no backup, or whose lifetime ended in the outage.

**Cause.** Such a match is only left out of the rebuilt registry. No log is written, so no record is made.

**Why it is open.** A match that was born since the backup was named only in its own zone, so nothing that is left can make a record of it by name.
It needs one record for a whole registry, which is a new kind for every SDK and every consumer. We had no time for that.

**Test.** `feeds::open_bug_a_group_is_told_of_a_match_that_ends_with_its_zone`, an expected failure.
