# A disk refused keys that were replaced under the older release

This bug is open.

**Found by** a model that tested upgrades from outside.

**How it shows.** A cluster is upgraded, and goes back to `559070fa`. There its authority and its `signing.pub` are replaced. After the next upgrade a node exits, since its disk "belongs to another cluster of this topology". Nothing is lost.

**Cause.** `559070fa` leaves the file `tie` as it finds it, so the secrets are compared with those of a start that was not the last.

**Why it is not fixed.** The tie does not say which run wrote it, so it looks just like that of an earlier cluster which `559070fa` founded. `disk adopt` could clear such ties. But operators run that after snapshots and reboots, when volumes are most easily mixed up, and another cluster's disk [replaces confirmed writes](an-untied-disk-of-another-cluster.md). So it only says now that it does not overrule a tie. A fix would record the run in the tie, and take one that a later run has passed for none.

**What to do.** One start with the earlier `signing.pub` ties the disk to the new authority. The node takes that key's tokens for as long as it has it, so keep clients away if the key was stolen.

**Test.** The case `keys-while-back`, which also checks that remedy.
