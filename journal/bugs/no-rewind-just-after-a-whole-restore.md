# No rewind reached the time just after a whole restore

**Found by** a review.

**How it showed.** Until the recorder's next backup had ended, every moment was refused, also with `--accept-loss`.

**Cause.** A rewind could begin only from a backup, although the trail has all that was loaded into the new edition.

**Fix.** It begins from nothing, in the edition that served next. Each partition's chain must still reach its next record or its version now.

**Test.** `recovery::rewind_breaks::an_edition_goes_back_to_before_its_first_backup`.

**Cost.** Such a rewind holds the whole keyspace in memory.
