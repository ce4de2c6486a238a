# Volumes that were put back on rebooted hosts served without confirmed writes

**Who found it.** A tester, who tried each of the fault model's limits on real nodes.

**How it showed.** A zone's volumes were copied, took a write, and were put back after a power cut. All six partitions served without it, and `status --check` passed.
It took a cut, or a write in the last second before the keepers heard. A whole cluster that was put back lost everything since its snapshots.

**Cause.** The seal was the only exact record outside the volume, and a reboot takes it.

**Fix.** A *counterfoil* on the host's own disk has the seal's run and position. It counts against a volume and never for it, so it may lag or be missing, and the restart rule is unchanged.
It is in `/var/tmp`, which every user can write and a reboot leaves. The files in `deploy/` give the node such a folder.

| also weighed | why not |
|---|---|
| Write it from the log's thread | A write to the page cache waits for the host's journal, for throttling, and for a frozen file system |
| One thread that writes and syncs | A kill during a slow sync would leave out all that was logged meanwhile |
| Copy the seal every 100 ms | A kill and an orderly reboot would leave out up to 100 ms. A wake costs nothing while the node is idle |
| Keep it beside the secrets | They move with the node, and may be in the same snapshot |

A wrong guess: that a counterfoil can use the seal's test of run names. It misses the runs of an older release, and about 32 of those made a sound disk look old. Its test now allows for 100,000.

A tester found two silent ways to lose it: the file was deleted while the node ran, or its folder was full. The writer now holds a lock, makes the file again within a second, and tells the node of any failure. [A failure now stops it](#a-host-that-took-no-counterfoil).

**Tests.** `volumes_that_are_put_back_on_rebooted_hosts_refuse` on real nodes, and those of `storage`'s `counterfoil`. The tests of keepers now replace the host, or the counterfoil would answer for them. The simulator's hosts keep none, for the same reason.

**Cost.** Two threads. After each batch the log takes a lock that is held for a copy of 16 bytes, and at most 200 times a second it wakes a thread. The host's disk gets at most ten syncs a second.

## A host that took no counterfoil

**How it showed.** The tester filled the folder before the first start. Every node logged that and served, and six partitions of six lost a write. A failed sync was not even logged, nor was a `/var/tmp` that `PrivateTmp` empties.

**Fix.** From level 5, no turn of a node ends without a counterfoil: it exits, and names the flag. A start writes and syncs the file's block, and refuses a private `/var/tmp` of systemd.
The last release's deployments have no folder for it, so below level 5 the node still serves. It then says that it speaks only level 4, and `finalize` refuses with the reason.

| also weighed | why not |
|---|---|
| Refuse at every level | The first node of a rolling upgrade would not start in the old containers |
| Fall back on the secrets' folder | That moves with the node, and the counterfoil also says that the volume has settled on this host |
| Keep the position in a sparse file's length | It mends only a lack of blocks, and makes each write a change of metadata |

**Tests.** `a_node_runs_only_while_it_keeps_a_counterfoil` and `nodes_with_no_counterfoil_serve_in_an_upgrade_and_hold_up_its_end`. They replace the expected failure, which asked storage for a verdict with no record.

**Cost.** One sync of the host's disk at each start. A host whose own disk fails loses its node, and so does a full one that copies on write. Whoever fills `/var/tmp` can stop a first start, but no restart on ext4 or XFS.
A host's disk that only stalls stops nothing, so its counterfoil lags for that long.

A tester broke the first form of this fix twice. A start was refused only in its first turn, when it had already named itself in the disk's note.
One such start [hid a move](a-hidden-run.md#a-killed-start-hid-a-move), and a true word lost a write. With no seal either, 63 of them pushed the last real run out, and sound disks counted as old.
A start with no counterfoil now reads its level from the disk, and is refused before it writes anything. The first test checks the note. Below level 5 such a node reads its log once more at each start.

## A run with no seal ignored its counterfoil

**Found by** a tester. With `/dev/shm` full or read-only, volumes that were put back served six partitions of six without a write, although their counterfoils were sound.

**Cause.** The counterfoil was read and written as a part of the seal, and went with it.

**Fix.** Such a run gets a seal in a memory that keeps nothing, so all else happens as it does between two reboots. One that cannot write its note either has no counterfoil, and stops as above. So does one whose file is another user's.

**Test.** `a_run_that_can_keep_no_seal_still_reads_and_writes_its_counterfoil`.

## A verdict that a killed start took along

**Found by** a tester. Volumes were put back to an abandoned history with a longer log, so only their notes showed it. The first start renewed the note, and was killed before any sync. After a reboot they served without a write.

**Fix.** The verdict was only in the seal until the first batch. A start now syncs it to the counterfoil too, before it writes the note. The test is `it_stays_so_if_the_start_that_found_it_ends_before_its_first_batch`.

## A sound disk behind a stale seal

The same tester had a sound disk called old. After runs with a private `/dev/shm`, one with the host's was named after the stale seal there, and so below the counterfoil's run. It was killed before its first sync.
A run is now named after the last on its host. The test is `a_stale_seal_and_a_start_with_no_batch_make_no_sound_volume_old`.
About 32 runs that could keep no seal did the same, as their names drifted out of its reach. They now take the least step, which allows for 65,000 (`nor_do_many_runs_that_could_not_reach_that_seal`).

## What is left

The loss stays if the host's disk has no record past the snapshot. That takes hosts that are replaced or put back whole, or a snapshot from the last 100 ms before a power cut, as when a drive ignores syncs.

1. A cut-off zone loses power at T, and starts on the same machines or on new ones.
2. Its machines are copied at T, confirm a write, lose power, and are put back.

No byte differs on any machine, so no wait can help. Refusing in both would stop every power cut, until an operator gave a word that nobody can check.
The last 100 ms could be closed only by a second sync, on another disk, before every vote. The host's disk would then decide the p99, and its stall would stop the node.
While the host's disk stalls, those 100 ms last as long as the stall. Stopping the node after some seconds would only bound that, and a stall that hosts share would stop a zone. It has not been tried.
