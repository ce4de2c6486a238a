# A node stops because its disk was full a while ago

This bug is **open**. It costs one restart, and nothing is lost.

**How it showed.** In seed 535, with [a change that was not kept](idle-leader-and-behind.md#a-wider-fix-that-was-not-kept), a node died of a full disk 3.4 s after the disk had room again.
By then two zones were down for good, which was the whole tolerance. A leader was just then moving a partition to that node. Its new run never promised, most likely because it could not hear enough of the new group, so the partition had no leader from then on.
That was a third failure, but the node had no reason to fail.

**Cause.** The log orders its segments ahead. If the disk is full just then, the workshop reports that and stops. The log reads the report only when it needs the segment, which may be much later, and then fails.

**Test.** `simulated::known_issues::a_drive_that_was_full_for_a_while_fails_no_later_append` in the storage crate. Any change that makes the seeds draw differently may make one of them meet this again.

**A fix that has not been tried.** Keep the workshop alive when a draft does not fit, and order the segment once more when it is needed. A failed sync of a name must stay fatal.
