# A deposed leader gave out cancelled timers and erased values

**Who found it.** Two testers, and a review for the kept results.

**How it showed.** A worker got timers 5.6 s after their deletion was acknowledged. After `erase`, a thawed leader gave the erased value to a consumer and to a new token's watch.

**Cause.** Feeds, timers, watches that were behind and repeats of slow writes were answered with no quorum, since what is applied is committed. Cancelling and erasing had made that too little.

**Fix.** Watches and kept results go the way of reads. What the feeds read comes with a `Claim`, and is held until a quorum has upheld that. A timer needs a round that began once it was read. A change needs a round, or a write's commit, that began once its poll had come.

The first fix took a write for committed once the log had no later slot. A proposal enters the log only at the flush, so a rerun of the case showed the erased value again.

To confirm first and read afterwards would begin the rounds again for each poll. To have `erase` wait for every former leader would not help timers.

**Test.** The four scripts of `partition/deposed.rs`.

**Cost.** A round trip for each partition in a worker's answer, and for each in a batch that has not been written since the poll came. One for a watcher that is behind. A leader with no quorum gives none of these.
