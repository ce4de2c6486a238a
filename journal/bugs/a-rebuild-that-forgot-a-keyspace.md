# A rebuilt directory forgot a keyspace whose backup was at hand

**Found by** a tester, and the clocks by reading.

**How it showed.** The first refusal of `lost restore` asked only for `--empty-if-missing`. With that flag, half of a second keyspace's players started empty, unnamed. A salvage of a replaced edition also made the command refuse.

**Cause.** The advice to give every backup came second, and the flag turned it off. Salvages were picked up by their dates. A rebuild's first versions and an import's times to live went by the operator's clock.

**Fix.** That advice comes first, and the command refuses while a backup of a keyspace that was left out lies beside the given ones. Salvages of other editions are passed over. Both times are the cluster's.

**Test.** `one_of_two_zones_is_given_up_with_the_root`, `a_salvage_of_a_replaced_edition_is_passed_over` and `backups_trails_and_imports_go_by_the_clusters_time`.

**Cost.** A backup in another location is not found, and the flag then still forgets its names.
