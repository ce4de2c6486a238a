# A recorder deleted what rewinds needed, and kept what nobody did

**Found by** a tester.

**How it showed.** A rewind within `--keep` began from a backup whose later hours were gone. The recorder's own backups, its failed ones, and the files that a kill had left stayed for good.

**Cause.** It pruned up to `--keep`, although a moment needs the backup before it. Nothing deleted the rest, and the library's listing hides a half-written file.

**Fix.** It prunes before the last cut that is older than `--keep`, and first notes how far. Its own backups have a suffix, go with their hours, and are read back and deleted on a failure as a schedule's are. A folder is cleared by `read_dir`.

**Test.** `its_own_backup_goes_only_once_a_later_one_is_older_than_the_time_to_keep`, `a_backup_that_fails_leaves_no_files_and_fails_the_check` and `it_keeps_what_a_backup_may_lack_and_notices_damage`.

**Cost.** Up to one more interval of changes is kept.
