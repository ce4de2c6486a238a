# A rewind finished each match that had no key yet

**Found by** a tester.

**How it showed.** A lobby that was issued before the moment refused its first player afterwards.

**Cause.** Issuing with no keys made no record, and a rewind loaded only what a backup or a record had.

**Fix.** From level 5 on that makes a `settings` record. Where there is none, a match that was still unwritten is kept if the time in its name allows.

**Test.** `recovery::rewind_breaks::what_leaves_no_keys_is_no_doubt_and_an_empty_match_comes_back`, the model, and `feed_links::a_match_that_is_issued_with_no_keys_has_one_record`.

**Cost.** One record for each such match. Below level 5 a rewind may keep an empty match from up to a minute after its moment.
