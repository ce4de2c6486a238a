# A repeated restore revived a finished match

**Found by** a model that tested the restore fixes from outside. No release has it.

**How it showed.** A match with a ticket was restored, paid out 100 gold and retired. The same restore brought it back, with the gold.

**Cause.** The loader asks whether a restore is done by sending a part out of turn. A tombstone without that mark let the question create a generation, which then took the real parts.

**Fix.** A name with no partition answers `Overtaken` to any part but the first.

**Test.** `recovery::repeats::a_second_run_revives_no_partition_that_had_a_ticket`.

**Cost.** None.

**Open.** A node that still runs 559070fa lets the question create a generation.
