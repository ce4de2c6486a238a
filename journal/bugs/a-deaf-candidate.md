# A replica that had lost its values campaigned

One seed of a trial bank left a partition with f_z = 2 without a leader, although all five members promised. One disk had been wiped, and another corrupted.

The trace showed one candidate asking the same members 300 times. We first suspected the rule that asks again when a new intent comes to light, but all intents were alike.
The candidate's offloaded values were damaged, so its node dropped every Paxos message of that partition, promises included. As a candidate it still objected to the others' pre-votes, and outbid those that got through.
Such a replica now resigns, and never campaigns. It still answers pre-votes, since members that once promised to it wait for that.

## Debts that nobody could pay

The seed still failed with that fix. The other members had restarted, and the damaged replica had reported slots that they lacked. A debt ends when the slots arrive or their disk is lost.
But the replica can send nothing, and its node keeps a failing disk while any member is in debt to it. Emptying the disk ends the wait.

**Fix.** Such a replica says with each answer to a pre-vote that it has lost its values. The asker keeps its debt, but no longer names that node as a creditor for it. Once nothing else needs the disk, its node sets it aside, and the debts end as for any lost disk.
So no rule of safety changes, and the node does what its log asked of the operator. A carried debt still keeps the disk, since it would outlast it.

We weighed voiding the debts while the disk stays. That is a new way for a debt to end, and the disk has to go anyway.

**Test.** The simulator's `unapplied::mates_that_have_restarted_do_without_values…`, which was an expected failure.

**Cost.** The message needs level 5. The partition still refuses until the disk has gone, which takes at least 7 s.

**The model.** The rule changes only when a failing disk is given up. The model of a group lets any disk be lost at any step, also a creditor's, so it has every such moment. `a_write_outlives_old_and_lost_disks` ran again, and passed in 1,884,191 states.
Whether another partition still needs that disk is out of its reach, since it has one partition.
