# A restore while most clocks were ahead

**How it showed.** A review asked what happens if a partition is restored, or written off, while most zones' clocks are ahead. Once they are corrected it refuses every write as
`request_id_expired`, until the wrong time has come. The documents warned of that, but they also promise that writes resume.

**Cause.** A restore refuses every ID from before the agreed time, for good, and nothing compared that time with a clock outside the cluster.

**Fix.** `restore`, `lost restore` and the import of an issued name compare the agreed time with their own machine's before they begin, and refuse if it is over a minute ahead.

**Test.** `clocks::nothing_is_restored_or_given_up_while_the_agreed_time_is_ahead_of_the_operators`, with processes.

**Cost.** An operator whose clock is over a minute behind must correct it first. A restore or an import reads one more page of the directory.

## What is left

The bug remains if the operator's clock is as wrong as the cluster's, if the clocks jump during a run, or for a caller of the cluster service's own methods. A lead of under a minute
refuses writes for as long. `stages::known_issues`, in the store's tests, shows it.

The partition could accept IDs from before its restore again when the agreed time goes back. We did not build that. It cannot tell clocks that were corrected from clocks that have just
gone wrong, and in the second case it would accept an ID that really is from before the restore. That is harmless where its own ranges hold all that the name has ever applied, as after a
rollback in place. After a write-off, or in another cluster, the ID may have been applied already, and must never be again. So a fix would have to tell those cases apart, and could mend only the first.
