# `keyspace drop` took forked copies unsaved

**Who found it.** A model that listed the losses which the manual admits.

**How it showed.** By reading. A backup that is taken before a drop has only the history that serves, so the drop took the only copy of the other.

**Cause.** A node released each fork of a keyspace that was gone, since no backup could take it.

**Fix.** The drop refuses while any node reports one, before it closes the keyspace and again before it frees the name. A node never releases a client's fork by itself.

**Test.** `the_true_copy_outlasts_a_revived_group_and_comes_back_as_the_runbook_says` in the process tests covers the first refusal. The second has no test.

**Cost.** A fork that is noticed only after the drop stays until the keyspace is created again, and the copy released.
