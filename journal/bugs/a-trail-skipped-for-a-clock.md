# A trail was skipped for a machine's clock

**Found by** a tester and a review.

**How it showed.** With a recorder 15 minutes slow, or a backup from a machine that much fast, `lost restore` used nothing of a trail that had every write.

**Cause.** Files were chosen by comparing two machines' dates. A listed file that then was absent counted as empty.

**Fix.** Both are dated by the agreed time, and say so: the manifest by a field, and an hour by a `Z` in its name. Whatever does not say so is always read. A file that has gone is an error.

**Test.** `a_file_that_a_recorders_own_clock_has_dated_is_never_passed_over` and `a_file_that_goes_while_it_is_read_is_not_taken_for_empty`.

**Cost.** Backup format 7. From an earlier format the whole trail is read, and a day more of it is kept.
