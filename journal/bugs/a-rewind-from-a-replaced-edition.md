# A rewind began from a backup of a replaced edition

**Found by** a tester.

**How it showed.** After `backup create local@0`, a rewind brought back the cheat that a restore had undone, or was refused although a right backup was there.

**Cause.** It took the newest backup, and took the trail's silence about a replacement for proof that there was none.

**Fix.** Backups are tried by edition first. The catalog or a record must show that the edition served until the moment. If it had been replaced, an earlier choice is tried.

**Test.** `recovery::rewind_breaks::a_later_backup_of_a_replaced_edition_is_no_start`, and `something_must_show_that_the_edition_of_a_backup_served_at_the_moment`.

**Cost.** None.
