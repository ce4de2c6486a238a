# Erased values stayed in what a recorder keeps beyond its time

**Found by** a tester.

**How it showed.** Three days after an erasure, with a `--keep` of two, the value was in the recorder's own backup, or in a file that a kill had left.

**Cause.** A rewind needs the last backup before its moment and every hour since, however old those are.

**Fix.** If that backup is over two hours older than `--keep`, and there are new erasures, the recorder blanks their keys and values in the trail, and copies its own cut without them. It does so at most once in each `--keep`. Deleting the backup would have cost rewinds that are promised.

**Test.** `erased_values_go_and_the_cut_and_all_versions_stay`.

**Cost.** One reading of the whole trail in each `--keep`. The first and last keys of a state's pages stay.
