# The simulator called a true record false

**Found by** seed 760000359.

**How it showed.** "The feed has a false version", of a write that had been committed and confirmed.

**Cause.** The check was wrong. It replays each log into a shadow state, but dropped the feed's terms that come in one entry with a write. A retirement was proposed just behind an erasure.
The replicas refused it, since a group had yet to read that. The shadow had no groups, so it retired and took no further write.

**Fix.** The shadows get those terms. No rule of the check changed.

**Test.** `the_checks_heed_the_terms_that_come_with_a_write` runs that seed.
