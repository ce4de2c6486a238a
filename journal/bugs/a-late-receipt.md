# A late receipt cancelled keys that were owed, and left the lag growing

**Who found it.** Two testers.

**How it showed.** One consumer outstayed its lease with a gap's `state`. A second stored later changes and died. The first skipped its `state` as too old and acknowledged it, so the copy lacked keys for good. And a recorder that was 4 s behind was said to be 64 s behind.

**Cause.** A receipt was taken as it was, whatever had been lent since. The lag moved only when a loan came back acknowledged.

**Fix.** A receipt cancels no keys that were owed in a later batch of another consumer. A loan that ends unacknowledged leaves its time for the receipt.

**Test.** The two tests `feeds::a_late_receipt_…`.

**Cost.** Such a `state` is sent again.
