# A drop waited for the expiry of a deleted partition

**Found by** a model that tested the command line.

**How it showed.** A partition was deleted, and then given an expiry of 30 days. `keyspace drop` never ended, and the closed keyspace took no write that could mend that.

**Cause.** The drop passed over partitions that were deleted already, and one with an expiry does not retire.

**Fix.** It deletes such a partition again, which cancels the expiry.

**Test.** `a_drop_does_not_wait_for_the_expiry_of_a_deleted_partition`, with processes.

**Cost.** None.
