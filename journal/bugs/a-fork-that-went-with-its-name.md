# A forked copy was dropped when the other history ended

**Who found it.** A model that listed the losses which the manual admits.

**How it showed.** A wrong `vouch` gave a partition two histories. The one that served was deleted, expired or restored, and the forked replicas dropped the only copies of confirmed writes.

**Cause.** A floor of a later generation dropped every log, as did that generation's snapshot.

**Fix.** Only `forks release` drops a forked copy. The exceptions are those that no backup can take: the cluster's own partitions, and a keyspace that an operator has dropped.

**Tests.** `a_forked_copy_outlasts_the_end_of_the_other_history` in the simulator's `forks`, and `only_an_operator_ends_a_fork` in the protocol's models, which used to demand the drop.

**Cost.** The name may refuse until the copies are released.

## A history that ended before they met

A replica that heard of the later generation before any floor of the other history could not tell that it was forked, and dropped its copy. The protocol's model showed that, and then the simulator.
It takes a partition that had moved to the true copy's node. A group that still counts that node as a member does not retire without it, which is why a tester's tries on three nodes held.

**Fix.** From level 5 on, a tombstone bears the ancestry of the generation that it ends, if an operator's word is in that. So do the name's later floors. A true copy checks any of them as it would have checked the last floor.
A copy that is forked only until it has been judged skips that check, so it is made before.

**Tests.** `it_is_kept_if_the_other_history_has_ended…` in the simulator. The model has `a_true_copy_outlasts_the_end_of_a_history_that_an_operators_word_began`, and `the_end_of_a_true_history_forks_nobody…` tries every order for false forks.

**Cost.** The entry and the floors of a name that has ever elected with a vouched member keep a few hundred bytes more, even once it is deleted.

**What is left.** A history that began with no word, from old disks that nothing noticed, looks like any other, and every tombstone would have to bear its ancestry. That still would not outlast five elections. A match leaves no tombstone at all.
