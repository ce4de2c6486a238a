# A schedule counted backups that failed their read-back

**Found by** a model that tested the operator's tools from outside, with a store that spoiled segments and refused deletes. The schedule deleted sound backups to keep damaged ones.

**Cause.** The manifest was written before the read-back, and only deletion recorded a failure.

**Fix.** A schedule writes a cut's manifests after all of the cut has been read back.

**Test.** `a_backup_that_does_not_read_back_never_counts_though_it_stays`, in `schedule.rs`.

**Cost.** A schedule that is killed during a read-back loses that backup.
