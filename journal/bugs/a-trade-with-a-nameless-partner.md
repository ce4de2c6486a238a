# A rewind kept half of a trade whose partner had no name

**Found by** a tester.

**How it showed.** With one recorder and one token for each keyspace, a rewind to between the parts of a trade lost or doubled gold.

**Cause.** Each part's list of partners replaced the last one's, and a partner that the token may not read has no name.

**Fix.** The lists are joined. A partner that no part names may be any partition of another keyspace, so all of those must be known up to now.

**Test.** `a_healthy_cluster_goes_back_exactly_to_any_moment`, a third of whose worlds have such tokens.

**Cost.** None.
