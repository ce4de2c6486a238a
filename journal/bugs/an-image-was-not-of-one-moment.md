# An image was not its partition's whole state at one moment

**Found by** a model that tested the recovery tools from outside. All three come of taking a version for the whole state.

## An expiry from a later version

**How it showed.** A match was born during a backup, paid its stake out, and was then told to expire. The backup had it with both stake and expiry, and the restored stake was deleted: 24 backups of 24.
A lobby that expired during a backup was saved with no expiry.

**Cause.** A backup rolls keys forward to the cut by their changes, but read the expiry afterwards. Setting one makes no change.

**Fix.** From level 3 on each kept change records the expiry that the partition had just before it. An image takes its expiry from a page of its own version, or from the next change
([`source`](../../crates/backup/src/source.rs)). Below level 3, a partition with no earlier image, or one that has been deleted since, is saved afresh. Others keep the longer of two lives.
Raising the version for an expiry was rejected, since clients are promised that it does not.

**Test.** `recovery::cut::a_backup_gives_each_partition_the_expiry_that_it_had_with_those_keys`.

## A backup preferred to a later salvage

**How it showed.** An expiry was cancelled after the backup. `lost restore` took the backup's image, of the same version, and the partition was deleted at once.

**Fix.** An image has its log's slot, which orders the states of one version ([`saved`](../../crates/backup/src/saved.rs)). If a backup has none, the longer life wins. The command asks for a salvage of such a copy.

**Tests.** `of_one_version_the_later_slot_wins_or_else_the_longer_life`, and `recovery::salvages`.

## Trades under way

**How it showed.** A holder lost two disks after it had prepared. After the salvage and the restore, the trade was answered as applied, and that part never was.

**Cause.** A salvage had no holds or decisions. And a name that was written off refused the commit's old ID, which its decider took for done.

**Fix.** A salvage has both, and the restore's last part puts them back ([`unsettled`](../../crates/store/src/state/unsettled.rs)). Until then the name tells a settlement to wait.
The leaders then settle as after any outage. Settling in the command was rejected: both ends may be lost, in keyspaces that are restored by different runs.
A part of a restore that would change nothing no longer waits for a hold, or a resumed run could never reach the decider.

**What is left.** It needs level 3, and below that the command names the partition. A hold that no surviving replica took is lost like any write after the backup.

**Tests.** `recovery::salvages`, and `a_restore_brings_back_a_salvages_holds_and_decisions_unless_a_commit_could_fail` in `store`.

## Cost

Backup format 5, which earlier releases cannot read. Four to about fifteen bytes for each change of a watched partition. Keys that are held for a written-off decider wait for its restore.
