# A restore that stopped while sealing refused clients until somebody noticed

**Found by** a review, and the repeat by a tester.

**How it showed.** Nothing but another run ended the sealing, or lifted the markers of a check for unused keyspaces. And once a restore's edition had been dropped, its repeat loaded everything again.

**Cause.** Nodes kept no state of a restore but its editions.

**Fix.** A run says in the catalog that all is loaded, and whether other keyspaces matter. After 10 s the root's leader takes the remaining steps, as another run would. Unsealing was no option, since a seal is for good. The catalog also keeps the last 128 published restores.

**Test.** `the_nodes_finish_a_restore_that_has_stopped_while_it_sealed` and `the_repeat_of_a_restore_is_refused_also_once_its_edition_is_dropped`.

**Cost.** Level 5, and about 1 KiB of the catalog. A restore whose old editions outgrow it while it seals still needs its command.
