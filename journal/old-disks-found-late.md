# An old disk was set aside after it had caught up

**This is open.** It was found on `b41a581b`, after the last change to the nodes. One fix was tried, and not kept.

**How it showed.** Seeds 300010979 and 300011678 end with "a node that had restarted never caught up", although every node is up and reachable.

**Cause.** Both have the same one. In the first round of faults a disk is rolled back. The peers that answer cannot show that, so it catches up and serves, and the cluster settles.
In the second round a watermark arrives from a peer in another zone, which had seen a few more records before the rollback. The node then sets the disk aside, with all that it has taken since, and whether or not a group needs it.
Another disk of the group is lost before the repair is done.

| | 300010979, with f_d = 1 and f_z = 0 | 300011678, with f_d = 1 and f_z = 1 |
|---|---|---|
| rolled back | n1, at 3.7 s | n2, with its zone, at 4.3 and 6.9 s |
| the cluster settles | 10.7 s | 10.1 s |
| set aside | 13.3 s: n4 had seen record 144, and the disk had gone back to 139 | 11.0 s: n12 had seen record 130, and the disk had gone back to 129 |
| the group's other loss | n2 is wiped at 14.1 s | n1 is corrupted at 14.1 s. Another zone has lost n12 and n14, and a third n4 |
| left without a quorum | the zone's registry, and a partition that was moving into the zone | a `regional` registry, in two of its three groups |
| who waits | n1 and n2, in debt to n0 for slot 6 of a match | n13, in debt to n5 and n6 for the registry's slot 12 |

Only a leader can pay those debts. The match of the first seed still has a quorum, and wins its pre-votes. But its members withhold their votes until the registry lists its name, and the registry has no leader.

**Were the faults within the tolerance?** Yes, as the simulator counts them, and as an operator would: the old disk had caught up, and the cluster had settled. The node itself made the loss that was one too many.
So this counts against [P1, P34, P35 and P70](../docs/promises.md), and the check is left as it is.

**What is lost.** The partitions above refuse until an operator [recovers them](../docs/runbooks/lost-disks.md). Each of them still has a replica, but we did not try the recovery, nor show that those replicas hold every acknowledged write.
A write that only the two disks had would be missing, though the one that was set aside is kept as `remains-N`. No check that runs along with a seed saw a wrong answer. Both seeds end before their histories are judged.

With the failing wait skipped, the first seed fails because the moving partition takes no write, and the second because n13 still has not caught up after two more minutes.

**Tests.** Both seeds are expected failures, in the simulator's `seeds::known_issues`. There is no story, so a change that shifts the seeds can hide the bug.

**The attempt.** `RollbackCheck::on_watermark` ignored a watermark that came after the check had passed. Such a disk is then like any old one that no peer can expose, and votes only once its groups have reported.
Both seeds passed, and so did 63 stories of old disks and former groups. But the cluster's script `a_peer_that_was_passed_over_is_still_asked_and_still_believed` failed, since it holds just this behaviour.
A late watermark may also be what ends [a former group that was revived](former-groups.md#what-is-left) while others were silent. The simulator stops at the revival, so we could not show whether it is.
We did not remove a guard against lost writes without that argument, and undid the change.

**What is left to try.** Ignore a late watermark only if the node has caught up everywhere, and none of its surveys did without a silent node.
Keeping the disk only while a group needs it would not be enough: in both seeds, the other disk was lost afterwards.
