# An old schedule's complete backups were refused when they were needed

**Found by** a tester.

**How it showed.** The schedule of `871cc16f` ran on after a whole restore. `lost restore` refused its backups, and it had pruned the one that would have served.

**Cause.** That program names no edition, so its backups pass for those of the first.

**Fix.** Nodes keep no changes for a caller that names no edition, unless the first is published. The old schedule then fails, deletes nothing, and its alert fires.

**Test.** `a_backup_that_names_no_edition_is_refused_unless_the_first_is_published`.

**Cost.** That program can no longer back up or export such a keyspace. The backups that it has already taken of one are still refused by `lost restore` and by rewinds.
