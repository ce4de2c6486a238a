# A stale keeper had sound disks refused, and a refusal did not last

**Who found it.** A model that tried to break [the last fix](foreign-volumes-as-witnesses.md) on real nodes.

**How it showed.** One node of three was down while the others restarted 34 times. All three were then upgraded. The two with the only copies of the later writes exited, and advised an empty folder.
In another trial, a sole founder's volume of an earlier cluster was refused once, and let in at its next start.

**Cause.** A disk remembers 32 runs, so the stale keeper's marks looked like those of another cluster's disks.
The founder's volume named no keepers, so it was current, and tied, before it heard of the true ones. Nothing recorded their verdict.

**Fix.** A disk with a full history is refused only by a quorum of witnesses. Otherwise it waits for a witness that knows it, or for `disk adopt`. The error says to keep the disk.
A refusal is written to `disk/refusal`, and holds under that cluster's secrets until `disk adopt`.

| other option | why not |
|---|---|
| Pass if another keeper knows a run | Two foreign volumes of three know each other's |
| Pass if the unknown mark is of a lower era | An earlier cluster may have run more often |
| Remove the tie at a refusal | By then the disk may have records of its peers' present runs, and would pass by them |

**Tests.** `sound_untied_disks_wait_beside_a_keeper_that_has_only_runs_they_have_forgotten` and `a_refused_disk_is_refused_again_with_no_peer_to_ask` in the process tests' `adoption`,
and `a_refusal_outlasts_a_tie_until_the_disk_is_adopted` in `storage/folder/tie`.

**Cost.** Such an upgrade needs one `disk adopt`. The other sound disk may then count as old until it has caught up. A foreign volume with a full history waits if under a quorum of its keepers are witnesses.
A founder's volume still serves until it is refused, which is [left open](foreign-volumes-as-witnesses.md#what-is-left).

## The first form of this fix

It refused no disk with a full history. A model that tried to break it started one node of three on such a foreign volume. The node stayed up, and gave its mates the earlier cluster's marks, so each was found old at its next restart.
`status` led on to `disk adopt`, after which 30 of 30 reads gave the earlier cluster's values.

Every listing reaches one keeper of any quorum, so a quorum that holds only unknown runs cannot all be stale. Such a quorum now refuses the disk. The test is `a_full_history_hides_no_disk_of_another_cluster`. No tester has tried to break this form.

**What is left.** A foreign volume that waits, as it does beside a dead keeper, can still do that harm.
The same tester first started a whole cluster on this release with the secrets of another founding. The disks passed among themselves and were tied to those secrets, and then refused their own. Neither has a fix or a test.
