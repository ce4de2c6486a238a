# `disk prune` deleted the only copies of a partition

**Who found it.** A model that tested the operator's tools from outside.

**How it showed.** A partition moved to three other nodes while its zone was cut off. All three then set their disks aside. `status --check` passed, and `disk prune` deleted the remains.

**Cause.** The directory still named the former members. The survey asks each partition only if enough nodes are silent to hide one, and it took a node that answers from a new disk for one that can speak.
`cluster remove` has the same survey, and `status` asked only about entries whose listed disks were all gone.

**Fix.** A node that is not on its founding disk counts as silent, in all three. A partition that is found must also do without the disks in question.

**Test.** `stopping::disks_that_a_partition_moved_onto_unseen_are_missed_and_not_pruned`.

**Cost.** Once more than f_d nodes of one zone have been added or given new disks, these commands ask every partition that could hide there. In a large cluster they then need a longer `--timeout`. That was not measured.
