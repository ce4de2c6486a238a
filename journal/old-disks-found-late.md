# An old disk was set aside after it had caught up

**This is open.** It was found on `b41a581b`, after the last change to the nodes, and no fix was tried.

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

**What a fix might be.** A disk that is found to be old after it has caught up could be kept until no group needs it, as [a failing one is](../docs/runbooks/disks.md). Whether it may vote meanwhile needs an argument that we have not made.
