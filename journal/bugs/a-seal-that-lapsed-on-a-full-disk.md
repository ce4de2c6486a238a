# A seal lapsed while its process waited for room

**Who found it.** A tester of disks. `bf22d2d2` does not have it, since its seals never lapse.

**How it showed.** In a cluster of one zone, a disk was full for 80 s, and a mate died meanwhile. With room again the node waited for that mate, although its process had never ended. That broke P40.

**Cause.** A run stamps its seal in its turns. This one's replay had to save, so each try failed before its first turn.

**Fix.** A try counts as a stamp. The driver remembers when the first of them failed, and the next run judges the seal's age at that moment. A gap of a minute between two tries starts the count again.
So the seal lasts just as it does for futile runs that get one turn each. We did not have the driver write the stamp, since between two tries another process may have the folder.

**Test.** `a_seal_ages_only_in_a_gap_that_is_long_enough_for_it_to_lapse`, which has only the count. A test of the whole would wait for over a minute. The tester's script passes, on a full tmpfs and with the fault rule.

**Cost.** None. A process that is restarted meanwhile has forgotten its tries.
