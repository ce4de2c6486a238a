# After a drop, no fork could be saved

**Who found it.** A tester, and a review.

**How it showed.** A keyspace or an old edition was dropped while a zone was given up. The zone came back with forks of it. `forks release` then failed, for every keyspace.
By the review, a drop also passed the forks of a node that was slow or had just started.

**Cause.** A node refused to read its own copy of an edition that the catalog lacks, and the search ended at the first failure. The drop went by each node's counts, and left out those that gave none.

**Fix.** A node's own copy can be read and released in any edition. Forks that cannot be read hold up no others, and make the command fail. It names the nodes that it did not hear.
A drop asks every node for its records, and fails without them.

**Test.** `a_fork_is_saved_although_its_keyspace_was_dropped_meanwhile`.

**Cost.** The backup of a dropped edition has the settings of `local`, since its own are gone.
