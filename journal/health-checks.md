# A health check that was wrong both ways

**The problem.** On `882a4c8`, three nodes that were started without `disk found` could take no write,
yet `status --check` passed, `/readyz` was 200, and no alert fired. A healthy cluster whose partitions
were moving failed the same check, and the upgrade runbook waits on it.

## A cluster that was never founded

Every count of trouble came from a replica, and such a cluster has no replicas.

| option | why not |
|---|---|
| Report a node whose disk is not a founding disk | Every replaced disk is like that. |
| Report that the root's founding disks are gone | In an old cluster they may all have been replaced. |
| Be ready only after reading the root | An outage of the root would then take nodes out of service whose own partitions work. |
| **Report that those disks are gone, unless some node knows that a partition has had a leader** | We chose this. It costs one flag in each frame's header. |

With three real nodes, the check failed and named the cure 0.5 s after they were started.

A cluster can also be founded in part, so that some directory partitions have leaders and others have no
replica at all. No single node can see that, so `status` counts the leaders of the root and the
directory. `/readyz` and the alerts do not notice this case.

## Moves are not trouble

A move hands over once a quorum of the new members has the data, and the new leader then needs a round
trip to hear from each of them. During that time the partition counted as short of replicas, and its
followers could count as leaderless. With hundreds of moves a second, the count was never zero.

We did not make `status` tolerate a small count or retry, because one lost replica is a small count, and
the alerts would have stayed wrong. Nor did we excuse every new configuration, because a repair may put
an empty member in the place of a lost one. Instead, a partition has five seconds to settle only if every
member, old and new, was up when its leader's ballot began. A member that is down or gone counts at once.
A node also counts again while a partition is settling, since no event marks the end of that.

We ran the lab with two zones of three nodes on four shared cores, 5,000 partitions, 500 writes a second
and `moves.per_min = 30000`, and ran `edgeward status --check` 100 times in about 50 s.

| build | moves a minute | checks that passed |
|---|---|---|
| `882a4c8`, release | 30,023 | 0 of 100 |
| with this change, debug | 29,896 | 100 of 100 |

Later in the second run we killed a node and emptied its disk. Every check failed from then on, also
after the node was serving again, until the repairs ended about 6 s after the kill.

The price is that the check can pass while a member that is up lacks data, for five seconds after a move.
Stopping another member in that time can delay the partition, but cannot lose a write.
The stories are in `crates/sim/tests/sim/health.rs`.
