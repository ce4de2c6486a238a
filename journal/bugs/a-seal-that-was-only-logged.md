# A seal showed its disk to be old, and the node voted anyway

**Who found it.** A model that looked for the causes of the known issues, on real nodes.

**How it showed.** Volumes were put back while their hosts stayed up: eight of nine, a zone that had been cut off, or two of a group whose third was down.
Each node logged that its disk was not as its last run had left it, and voted. A write that had been confirmed 10 s earlier was gone, and the next got its version.
The guarantees called that impossible to notice.

**Cause.** A seal was used only in a disk's favour. One that did not match counted as none.

**Fix.** A disk is old if its log ends before the sealed position, or if its note names an earlier run on this host. No honest start meets either.
The first patch had only the first test. Reading it showed three holes:

| hole | now |
|---|---|
| The seal was renewed before the verdict was logged, so a crash between them forgot it | The seal holds the highest position until the first batch is synced, and that batch has the verdict |
| A seal with no legacy, or a void one, was read as none | Its run and position count all the same |
| An operator who is refused tries a later snapshot, whose log is longer than the refused run's | A host's runs have rising names, so the seal knows those before it |

Rising names leave the seal's layout alone, so a node can still go back a release. A name from another host falls in their range once in 2^32 times, and a sound disk then counts as old.
The note is now written before the seal, or a crash between them would look like an earlier run.

**Tests.** `a_zone_that_goes_back_under_its_seals_refuses_however_soon_it_restarts` in the simulator's `standing`, and `seals` in the disk's tests.
The model `seals_show_old_disks_and_no_others` forgets nothing while the hosts stay up, and takes no honest disk for old. It does forget without the verdict.
The simulator's other stories, and half of the seeds' old disks, hide this verdict, so they test the keepers as before.

**Cost.** A cluster that is put back on purpose, on hosts that stayed up, needs `cluster vouch --accept-loss`. The right volume counts as old once a wrong one has run in its place.

**What is left.** After a reboot there is no seal, and the loss is as it was.
