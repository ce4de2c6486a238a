# A name that was deleted before the recorder began made every rewind refuse

**Found by** a tester.

**How it showed.** Until that partition retired, each whole rewind asked for `--accept-loss`.

**Cause.** A backup leaves a deleted partition out, so nothing led to the version that it still had.

**Fix.** The partition is asked whether it is deleted. If so, having no image is right. Nor is a name doubted whose state at the moment has been erased, even if the recorder lacks that.

**Test.** `recovery::rewind_breaks::what_leaves_no_keys_is_no_doubt_and_an_empty_match_comes_back`, and `a_name_whose_last_change_is_its_erasure_needs_no_record_of_that`.

**Cost.** None.
