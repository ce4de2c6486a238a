# A restore lost keys if the next release resumed it

**Found by** a model that reviewed the fix for [restores that are run again](a-restore-that-was-run-again.md).

**How it showed.** A partition had taken the first part as 559070fa sends it. The new program finished the restore with exit code 0, and a travelling item was gone.

**Cause.** That fix gave each ticket a part of its own, and kept the mark. A partition skips parts by their numbers.

**Fix.** An image that has tickets is loaded under another mark, unless its partition is done under the first.
Beginning every such image afresh was tried first. An older test showed that this undoes a delivery which only the earlier run could make.

**Test.** `recovery::repeats::a_restore_that_an_earlier_release_began_is_finished_whole`.

**Cost.** One more commit for each such image, and for each live partition under `--delete-others`. 559070fa does not know that mark, so its repeat with `--overwrite` would load those images again.
