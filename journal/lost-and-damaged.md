# The `lost` commands know nothing of damage

Both parts are open. A review found them, and no fix has been tried. Neither gives a wrong answer.

**All copies damaged.** A partition counts as lost only if a majority of its disks are gone. One whose replicas are all damaged has no leader, yet is not listed.
That it reports no copy is not enough to give it up: one that is being created or restored reports the same. And a write-off with no fence is safe only if the
partition can never have a leader, while a damaged replica tries its state again every 30 s. A fix must report damage in a record, and stop those attempts first.
Test: `evidence::tests::known_issues`, in the backup crate.

**A damaged last replica.** One bad page makes a replica give up its whole state, so it reports no copy, and `lost restore` does not refuse for its sake. Writes
since the backup are lost although sound pages hold them. Those pages alone are no state that the partition ever had, and laid over a backup they could hold half
of a transaction. So a fix can only hand them to the operator, apart from the restore. Test: `damage::known_issues`, in the simulator.
