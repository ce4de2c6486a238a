# An import undid a client's change of expiry

**Found by** a model that tested the restore fixes from outside. No release has it.

**How it showed.** A client cancelled the expiry of a partition that was being imported, and wrote a key. Both were lost at the file's deadline.

**Cause.** In a partition's last minute, the import set the expiry before and after each window.

**Fix.** It is set while the partition is empty, with at least five seconds for the first write. Later writes depend on a key that is there, so they revive nothing.
Only a first write that outlasts the deadline is followed by another expiry, and only if nobody has written since.

**Test.** `recovery::imports::an_expiry_that_a_client_cancels_during_an_import_stays_cancelled`.

**Cost.** A partition may live five seconds longer. Its first write is sent alone.

**Since.** If the key that the writes depend on goes near the deadline, they depend on one of the import's own, which ends with the partition.
