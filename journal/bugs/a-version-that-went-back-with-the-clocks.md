# A version went back after fast clocks were mended

**Who found it.** A tester, on real nodes.

**How it showed.** The clocks were 57 s ahead during a restore, and were mended. A zone then lost its disks, and `lost restore` began a partition below a version that clients had seen.
If that player had been erased, the name's next owner was below the erasure's note. A restore of a new backup then left her out, and exited with 0.

**Cause.** Restores, write-offs and drops take versions from the agreed time, as if that never went back.

**Fix.** A node that sees the agreed time go back, in its run or against its disk, records that in the catalog. Write-offs, new editions and drops take versions from a clock that goes on from there at half speed, until the agreed time has caught up.
An erased image is also loaded at its note's version, so that no next owner is below it whatever the clocks did.

A tester then mended the clocks by a reboot, before any disk had the fast time. So a step ahead is now logged at once, and a setback allows for the 20 s between two records.

| also weighed | why not |
|---|---|
| Record each restore's version in the catalog | Every import would change the catalog, and would need the root. Nor does it bound the writes since |
| Refuse `lost restore` until the time has caught up | Clocks that were once a year ahead would forbid it for a year |
| Add the lead for good | A rewind takes a write-off's version for its time |

**Tests.** `a_write_off_after_fast_clocks_were_mended_begins_above_their_versions` on real nodes, and those of `setback` and `Erasures`.

**Cost.** One change of the catalog, or a few, after the time goes back by over a second. It is an extra that older releases pass on, so it needs no level. A rewind that follows such a write-off doubts later moments, by as much as the clock is ahead.

**What is left.** The clock keeps ahead of partitions that make under half a million versions a second. A setback that only `bf22d2d2` saw is not recorded.

## A setback that a reboot hid

**Found by** reading the fix. Clocks that went back to just after the disks' last record showed no setback, although a restore had taken versions up to 20 s later. A write-off in that time began below them.

**Fix.** If no host and no peer has kept the time, a start takes it that the time had come to 22 s past its last record. While the agreed time is short of that, it is a setback like any other.
We weighed having write-offs wait for those seconds, but drops and new keyspaces take such versions too.

**Test.** `or_if_that_reboot_hid_how_far_they_went_back`, on real nodes.

**Cost.** One change of the catalog if every host is back within 22 s of its last record. For the next minute and a half at most, versions are taken from ahead of the time.
