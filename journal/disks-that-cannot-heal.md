# A disk that cannot heal is replaced

## The problem

A run of `chaos` on one core [left 331 partitions refusing](crowded-repairs.md#whole-runs). A disk had gone back to a moment before a neighbour set its emptied disk aside, and so never healed.

We first took that for a matter of emptied disks. It is not. A partition can be born on two disks, so an old one cannot heal after *any* loss or removal in its zone since its copy,
even one that was repaired a week ago. It then votes only while both its mates are current. That is a failure in each of its groups, and nothing repaired it.
The simulator hid that: its operator vouched for every such disk.

## The options

Only the last was built.

| option | verdict |
|---|---|
| An emptied disk counts as no loss | Mends one case, and no wipe or removal. The record of incarnations is a stored form, and would need a flag |
| Heal, except in groups that name a disk which was lost before the healing | Copies nothing, and takes seconds. But that set must be stored and sent with every claim to be current, which takes a new level and a new rule for votes |
| Set it aside at once | A second failure, [as before](one-restart-rule.md#why-no-old-disk-is-set-aside) |
| **Condemn it, like a failing disk** | Chosen. It votes while it is emptied, and goes only when no group needs it. Who may vote is unchanged, so the models stand, as do all forms |

An operator's word lifts the condemnation. The rule for leaving needed more care than a damaged disk had called for:

- An old disk learns its groups from reports, so it stays until all its neighbours have reported.
- No disk counts on an old mate, which too few could clear afterwards. An old node names every neighbour as a creditor, which the last release heeds too.
- So an old disk goes before a damaged one, whichever is lower. Otherwise two in a zone of three would wait for each other.
- A forked replica keeps its disk, since it may be the only copy of confirmed writes.

The stories are in `healing.rs`. The simulator's operator no longer vouches for a zone's only old disk, if its groups are of three.
We first dropped that condition too, and six of 2,500 seeds stuck. A group of one always needs its disk, and a group of five in a zone of five first waits 45 s for a spare node.
That eased the check, and was later [undone in part](seeds-with-trades.md#vouching). The simulator now waits those 45 s out, and demands the replacement. It vouches only beside a disk that is old at that moment,
or after a neighbour's loss, for a disk that is all of a group or that a birth needs.

## What it costs

- A whole refill, with the remains on the same volume until they are pruned. The one that we saw in `chaos` on one core was set aside after 170 s, and nothing refused.
- In a zone of three, the groups have no copy to spare during that refill. They had no vote to spare before.
- One group with both the old disk and the lost one keeps the old disk until an operator acts. In a zone of three, its other groups then stay as they were.
- Two old disks in a zone that has lost none still wait for an operator.
- A sound disk counts as old too if five of its six keepers have lost their marks, since nothing then shows that it is current. Beside f_d lost mates, too few can clear it, and its groups need it,
  so it waits for an operator as it did before. Seed 83002014 did that on `5bf97465`, with eight disks of fifteen lost in nine seconds.
  Seed 1745 did it on `932bdc7c` with f_d = 1: five keepers lost their disks in four seconds, while the node was down. Its keepers would have passed its mark on only after 50 s.
  They now offer it to a new disk at once, under the same rule as before. That saves a node whose keepers go one after another, and not one whose keepers go together.
  The new messages also changed that seed's course, so its passing proves nothing. `a_sound_disk_stays_current_while_its_keepers_lose_theirs_in_quick_succession` is the test.
