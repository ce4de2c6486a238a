# A drained zone that was switched off stopped expiry

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of two zones was drained and stopped. After a restart the other served, and expired nothing.

**Cause.** The drained zone still counted among those whose clocks must agree.

**It is open.** Counting a zone only while it had an active node mended it, and was undone. A model that tried to break that fix drained two zones
of five, and two fast zones then deleted a key an hour early. Counting a drained zone while it answers has yet to be tried.

**Test.** The case `drained-zone` of `scripts/test-known-issues`. A story in the simulator passed with and without the fix, and was dropped.
