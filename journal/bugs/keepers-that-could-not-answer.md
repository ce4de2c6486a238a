# A restart waited for keepers that had never run, or shared a dead host

**Who found it.** A model that tested the operator's tools.

**How it showed.** `cluster apply` added a second zone, and two old processes were killed before its nodes had joined. Everything refused, `invite` too.
In another cluster, one dead host had three of a zone's five nodes. Moves to that zone failed, and a restart in the other waited.

**Cause.** `keepers` counted the nodes that the catalog lists, and not the failures that would silence them.

**Fix.** Both parts wait for level 3, since all nodes must work out the same keepers.
An added node is *expected* until it has changed the catalog itself, and keeps no marks until then.
Where the keepers come from one zone, those of a host are passed over until a quorum can do without that host. The quorums, and the rule for a change of keepers, are as they were.

**Tests.** `membership::nodes_that_have_yet_to_run_keep_no_marks`, and `from_level_3_no_host_is_needed_for_a_quorum_of_keepers`.

**Cost.** A join changes the catalog once more. On uneven hosts, `finalize` changes some keepers.

## A wait that is needed

Two zones of three restart. Of z0's keepers, n3 has an empty disk, n4 has marks that z0's disks contain, and n5 is silent. z0 waits, although its disks are sound.
No running node can tell these two histories apart:

1. All six were killed at a time T, and n3 lost its disk.
2. At T, only z0 and n4 were killed. Copies of z0's volumes ran on other hosts, became current by n3 and n5, and confirmed writes. Then all stopped, n3 lost its disk, and z0 started on its first hosts and volumes.

The disks and seals of z0 and n4 are alike in both, and n3 is empty in both. To serve in the first is to lose confirmed writes in the second.

Checked by a model that did not write it: the proof holds, at level 3 too, where n3 and n5 are a firsthand majority in the second history, and no fix was found.

## What is left

A drain that is called off still makes a sound disk old, if its node was down meanwhile. The returning keepers' marks have lapsed, and rightly: the node may have listed with the keepers in between.
Those could say that it did not, but no catalog remembers who they were. That changes the safety rule, and needs a model first.
Not counting an added node's first disk as a loss would be unsound: its record may have been only on the disk that went back.
