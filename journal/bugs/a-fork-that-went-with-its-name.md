# A forked copy was dropped when the other history ended

**Who found it.** A model that listed the losses which the manual admits.

**How it showed.** A wrong `vouch` gave a partition two histories. The one that served was deleted, expired or restored, and the forked replicas dropped the only copies of confirmed writes.

**Cause.** A floor of a later generation dropped every log, as did that generation's snapshot.

**Fix.** Only `forks release` drops a forked copy. The exceptions are those that no backup can take: the cluster's own partitions, and a keyspace that an operator has dropped.

**Tests.** `a_forked_copy_outlasts_the_end_of_the_other_history` in the simulator's `forks`, and `only_an_operator_ends_a_fork` in the protocol's models, which used to demand the drop.

**Cost.** The name may refuse until the copies are released.

**What is left.** A replica that hears of the later generation before any floor of the other history cannot tell that it is forked, and drops its copy.
