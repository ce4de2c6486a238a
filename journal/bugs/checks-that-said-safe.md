# `status --check` and `can-stop` said safe when it was not

Testers found the first four.

## A member that was still being filled

**How it showed.** A lost disk's replacement had a fifth of a large partition. For five seconds after each move or election, the check passed and `can-stop` said yes.

**Cause.** Every new ballot gave all its members five seconds of grace.

**Fix.** A large partition gets none. A small one loses it as soon as a member that the ballot did not add is owed a snapshot. The check and `can-stop` now go by that one rule.

**Test.** `a_change_of_leader_does_not_hide_a_replacement_that_is_being_filled`.

**Cost.** A partition of over 1 MiB counts as short while a move fills its members. A small one still passes until its members have first answered, and the node has counted again.

## A sole copy with nowhere to go

**How it showed.** `can-stop` said yes for a node whose partitions of f_d = 0 were confined to its zone, or had their home there, or whose only peer was draining. The stop took 20 s, and requests then failed.

**Cause.** Any other node that served counted as an heir.

**Fix.** Each keyspace and home that may have put a sole copy there needs an active heir in a zone that it allows. The command works that out, since only it knows which other nodes are to stop.

**Test.** `a_sole_copy_needs_an_active_heir_where_its_keyspace_and_its_home_allow`.

**Cost.** It also says no if such a keyspace has no partition on the node yet.

## A kept edition that had lost every disk

**How it showed.** The check passed.

**Cause.** It listed only the published editions.

**Fix.** It lists the others too, at one more reading of the directory for each.

**Test.** `status_names_a_partition_of_a_kept_edition_that_has_lost_every_disk`.

## A keyspace that went with a removed zone

**How it showed.** One zone of two was lost, and `lost restore` had run for one keyspace. The check passed, although all players of another refused.

**Cause.** It looked for partitions with no disk only if some node had a new one. The lost nodes had been removed.

**Fix.** It also looks if the topology has an empty site, or a gap in its numbers.

**Test.** `status_names_a_partition_that_went_with_a_zone_that_has_been_removed`.

**Cost.** `status` reads the directory in such a cluster, as it does once any disk has been replaced.

## A home with no names: no bug

The simulator waits for a home's repair before it wipes the next disk, and nobody had checked that an operator can see that. A home is one of the cluster's own partitions, whose leaders `status` counts. Its leader counts a lost disk as any other does.
`a_home_with_no_names_outlasts_disks_that_are_lost_as_soon_as_the_check_passes` wipes all three of its disks, each as soon as the check passes.
