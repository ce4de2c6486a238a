# A late receipt cancelled keys that were owed, and left the lag growing

**Who found it.** Two testers, and a third who broke the first fix.

**How it showed.** One consumer outstayed its lease with a gap's `state`. A second stored later changes and died. The first skipped its `state` as too old and acknowledged it, so the copy lacked keys for good. And a recorder that was 4 s behind was said to be 64 s behind.

**Cause.** A receipt was taken as it was, whatever had been lent since. The lag moved only when a loan came back acknowledged.

**A fix that failed.** The leader remembered who was last lent later records, and doubted the others. It forgot that with the lead, so two moves or a restart brought the bug back.
By reading, it also trusted a batch that had changes after its page, since it compared only the batches' ends.

**Fix.** A leader now needs proof in place of suspicion. A receipt cancels keys only if it is at the partition's last point, as of this leader's latest reading, and a batch has no change after a page. A receipt for what this leader has not read is ignored.
A loan that ends unacknowledged leaves its time for the receipt. Numbering the loans would also have done, but would change the receipt and two messages.

**Test.** The three tests `feeds::a_late_receipt_…`. The form with changes after a page has none.

**Cost.** Such a `state` is sent again, and so is a batch whose partition left and returned before its receipt. A large partition that is being written gives fewer pages to a batch. Each group keeps about 80 bytes more for each partition with a backlog.
