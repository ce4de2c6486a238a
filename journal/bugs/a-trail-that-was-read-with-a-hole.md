# A trail was read with a hole, after every upgrade

**Found by** a tester.

**How it showed.** A rewind exited with 0, and gave a player an expiry that had been called off, so that she was gone at once. `lost restore` dropped a later one.
Deleted players came back with their gold, or a healthy cluster's rewind refused. It took an upgrade from `bf22d2d2` or an outage, and a backup over ten minutes later.

**Cause.** Files that a machine's own clock had named were always read, and those with the agreed time only from ten minutes before the backup. So a birth or a setting was replayed without what had undone it. Pruning made the same hole.

**Fix.** What is read, and what is kept, is all that was written from some moment on (`dating.rs`). Once a minute a recorder that has the agreed time notes how many such files an hour has. They are passed over by that note's date.
While one of them must be read, so are the others from its own date on, but none from before a note that passes files over.

We first thought of reading the whole trail beside any such file. That is a week of files for a week after each outage. The files' own chain cannot order them, since those of `bf22d2d2` have none.

**Test.** `what_is_read_is_all_that_was_written_from_some_moment_on` tries each mixture of five files, with clocks that are right, slow and fast, before and after pruning. It found a hole in the fix's first form, which deleted a note with its hour.

A tester then found three more in it: each hour was judged by its own note, so an older one was read without a newer, after a slow dating, a killed pruning, or the removal of a damaged file.
Now only a run of the oldest is passed over, and a note holds while its files are no more than it counted (`no_file_is_passed_over_after_one_that_is_read`).

A fourth took going back to `bf22d2d2` for longer than `--keep`, since that release prunes no hour that has the agreed time. A backup that it took is now read from the oldest of its own hours (`the_hours_that_the_last_release_could_not_prune_do_not_count`).

**Cost.** An empty file for each such hour, and two listings a minute while there are any. A trail of `bf22d2d2` is no longer read at all for a backup from after the upgrade.

**What is left.** By reading, a hole remains if a recorder's clock was over ten minutes fast while it had no agreed time, and it then stopped within a minute of getting that time, and a backup was taken before any recorder ran again.
