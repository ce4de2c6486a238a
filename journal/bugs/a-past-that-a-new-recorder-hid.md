# No rewind reached before the start of a recorder on a new cluster

**Found by** a tester.

**How it showed.** Once the cluster that replaced a destroyed one was followed into the same location, the old trail could not be used, even with `--accept-loss`.

**Cause.** Only this cluster's trails were considered, as soon as it had one.

**Fix.** If those have no backup from before the moment, it takes the cluster that has the newest, and names it as a doubt.

**Test.** `recovery::rewind_breaks::a_new_cluster_reaches_the_past_of_the_one_that_it_replaces`.

**Cost.** None.
