# A sweep destroyed an item that had left a match

**Found by** a model that tested the SDKs from outside.

**How it showed.** A transfer left a match, the match ended, and the destination's tickets were swept. The caller's `finish` then succeeded, and the item was nowhere.

**Cause.** Delivery takes a missing ticket for "delivered", so a sweep may remove one only if no parcel was ever made. It took a source's `finished` for that.

**Fix.** All four SDKs leave the ticket of a source that has finished.

**Test.** `sweeps` in the conformance suite.

**Cost.** Such a ticket stays, with its hundred bytes, if nobody delivers the item.

**What is left.** A chosen name that is deleted or expires loses its parcels with no trace, so there the same can happen. That is among the known issues.
