# Volumes of an earlier cluster were witnesses for each other

**Who found it.** A model that tried to break [the last fix](an-untied-disk-of-another-cluster.md) on real nodes.

**How it showed.** Two nodes of three started on volumes that `559070fa` had written for an earlier cluster. The third then gave that cluster's value for 20 of 30 partitions. Before `finalize`, one volume was enough.

**Cause.** Probation shut out only peers at level 3. The two were below it, so they heard each other, attested each other's seals, and became current.

**Fix.** Probation holds at every level, and against every peer. Meanwhile the node serves nobody. It only relays frames, and says which marks it holds.
Its headers do not say that the cluster is founded, so a peer whose headers do is a *witness*. `559070fa` sends that bit too, so no level is needed. A disk passes in one of four ways:

| evidence | when |
|---|---|
| It has a watermark or a mark of a witness's present run | A rolling upgrade, at the first frame, even in a zone that is cut off |
| A witness holds the mark of a run in its history, or in its host's seal | The node was down while the rest restarted, or its own snapshot was put back |
| All its keepers have answered, none is a witness, one knows a run of it, and none holds another | All nodes were upgraded at once |
| It has never been listed, a quorum of keepers has answered, and none holds another run. Not at level 3 | Disks of format 9 |

| other option | why not |
|---|---|
| Most keepers are enough, witnesses or not | Four volumes of five would pass |
| A witness is a peer that serves | Beside a dead mate it may not serve until its keepers take its mark, and they wait for a witness |
| Compare the disk's age with the authority's | An authority can be replaced, and clocks would decide |
| The seal says whom the disk has met | Built first. A host that was rebooted for its upgrade then waited while its zone was cut off |
| Only the disk says which runs it has had | Built first. `a_snapshot_from_just_before_the_upgrade_is_found_old_after_it` failed |

**Tests.** `an_untied_disk_of_another_cluster_is_refused_before_finalize` and `two_untied_disks_of_another_cluster_are_no_witnesses_for_each_other` in the process tests' `adoption`. Both fail without the fix.
Real clusters of `559070fa` were also rolled and stopped whole, with reboots, a dead node, a replaced disk, gateways and a cut-off zone.

## What it costs

- Two nodes of three that are upgraded together wait for a dead third, or for `disk adopt`. They see just what the two foreign volumes saw while the third node was paused.
- A node's own snapshot from before the upgrade is refused before `finalize` too, if its host has no seal of it and all the peers that it knew have restarted. With that seal it now heals after `finalize` as well.
- A node that was down while all its keepers were removed, and its neighbours restarted, waits for `disk adopt` or an empty folder.

## What is left

A volume passes if all its node's keepers start on such volumes too, as seven of nine do in the case `most-foreign-volumes`. Until they hear the other two, they see just what a cluster does that was upgraded at once beside two dead nodes.
They could wait for every node. One dead node would then stop a cluster of any size that restarts whole on the new program. That is a choice, and is not built.

The keepers are those of the volume's own catalog. If today's cluster has grown and the earlier one never did, the founders' volumes pass with no true keeper, as three of nine do in `grown-foreign-volumes`.
A sole founder's has no keepers, and passes alone. Waiting for every node would not help there, since the volumes know of no other.

A volume of format 9 passes before `finalize` if the keepers hold no mark under its name. A node that runs an older release checks nothing.
