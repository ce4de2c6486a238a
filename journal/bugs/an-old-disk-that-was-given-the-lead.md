# An old disk that could not vote was given new names to lead

**Who found it.** A tester. `bf22d2d2` did not have it.

**How it showed.** A keeper was dead, a mate had rebooted, and one disk was put back. Every new name and match at its site failed for as long as that lasted, and moves there timed out.

**Cause.** Since [mates in doubt clear nobody](old-disks-that-healed-each-other.md), a disk can have every report and still be unable to vote. Placement went only by the reports that a node awaits.

**Fix.** A disk that says it is old is chosen to lead nothing. New names begin at the nearest other node, and a move to its site is refused with the reason. Its frames said so already, so no format changes.

| also weighed | why not |
|---|---|
| Have it name doubtful mates as awaited | Elections would leave it out where other zones clear it, and a disk that is past healing would never be given up |
| Have it list the groups that clear it | That changes every frame, for a rare state |

**Test.** `an_old_disk_that_cannot_vote_is_given_nothing_to_lead`.

**Cost.** An old disk that can vote is given no lead either, until it has healed. It keeps what it leads, and can still be elected.
