# A rewind left out the first trade of a name that had been erased

**Found by** a tester.

**How it showed.** Half of a trade was gone, if it was under way at the moment and was the name's first write since.

**Cause.** The grafted image kept the version 0, which is below the erasure's.

**Fix.** An image that has only grafted keys takes the version of its first part. It also keeps the sum of the name's earlier trades, which the model then showed to be lost.

**Test.** `a_healthy_cluster_goes_back_exactly_to_any_moment`, which erases.

**Cost.** None.
