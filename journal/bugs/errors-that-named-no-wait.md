# Errors did not say what was awaited

**Who found it.** A reader of the journal.

**How it showed.** Every `unavailable` began with "no reachable leader", and most went on with "none was found in time". That was said of a leader whose move waited for dead keepers, and of a group whose members were all up.
`status` said that a node which waited for a keeper counted as failed "in the groups that they share", and they share none.

**Cause.** The router gave one error to any request whose time was up.

**Fix.** `shard/routing/overdue.rs` asks where the request stands, and `cluster/placement/obstacles.rs` names the nodes that are awaited. `status` tells reports from keepers, and says whose partitions cannot leave their zone.
The waits themselves stay, since [each guards against a loss](../one-restart-rule.md).

**Tests.** The simulator's `obstacles`, and `a_wait_for_keepers_is_told_from_one_for_members` in the command line.

**Cost.** Longer messages. Reasons and fates are as they were.

**What is left.** A header does not say which keepers its sender awaits, so only that node's own errors name them.
