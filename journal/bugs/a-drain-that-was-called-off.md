# A drain that was called off made a sound disk old

**How it showed.** Of two zones, one was drained and undrained while a node of the other was down for six seconds. The node took its disk for old. Its partitions with f_d = 0 refused for good.
If a node was also added to its zone meanwhile, it set the disk aside.

**Cause.** All its keepers had been relieved, so their marks had lapsed, and none could speak for the disk. And an added node's first disk replaces a founding one that never existed, which counted as a loss, so the disk could not heal.

**Fix.** A lapsed mark counts for the disk if the disk contains it, the seal matches, the keeper is one that the disk remembers, the layout has changed at most twice, and every keeper has answered with none against.
The seal shows that the last run on this host lost nothing. A later run elsewhere could have passed the interim keepers only if they included some of these, which would now hold its mark. One that healed is shown by its neighbours' watermarks.
An added node's first disk is no loss. The stored number stays as it was, and is compared with and without such disks.

**Options.** Never condemning a disk whose keepers are merely blank would leave it old for good beside a real loss. Asking every node for a mark would also cover a reboot, but is a new kind of evidence.

**What is left.** After a reboot, or more changes, the disk still counts as old, and heals but for partitions that it has alone.
A run that an operator vouched for on another host during the drain used to be caught by the blank keepers if the volume then went back to its former host. Now only a neighbour's watermark shows it, as when no keeper has changed and none heard that run.

**Tests.** `keepers::a_drain_that_is_called_off_makes_no_sealed_disk_old` in the simulator, and `marks::an_added_nodes_first_disk_is_no_loss`.

## Other changes meanwhile

"At most twice" was judged by the catalog's versions, so one `keyspace create` or revocation during the drain made the disk old again. From level 5 the catalog notes the two layout versions before its own, and the rule counts layouts.
The rule itself is as it was. The test is `keepers::changes_of_the_catalog_that_keep_its_layout…`, which also has a disk that went back, and two drains.

## After a reboot: a failed attempt

The counterfoil on the host's disk can go back with the volume, so it cannot take the seal's place here.
[We tried](a-drain-that-was-called-off.patch) asking every node instead: lapsed marks count for a run with no seal once all have answered, and none holds a mark that the disk lacks. That mends the story of the reboot.

**It lets an old disk serve.** During the drain, the node's keepers are its own neighbours. It confirms a write and lists it with them, and the zone's disks are then put back to before the drain. No node speaks against the disk, and the drained zone's lapsed marks pass it.
Today those marks are blank, so it refuses. On its own host a counterfoil would still catch it, but on a new one a wait that a word ends would become a silent loss.

The tests are `keepers::lapsed_marks_pass_no_rebooted_disk…`, which fails with the patch, and the expected failure `open_bug_a_drain_that_is_called_off…`.
A safe rule would have to show that each interim keeper has lost nothing since the drain began, and the node does not know which those were.
