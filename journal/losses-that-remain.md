# The losses that remain when disks go back

Each section gives two histories that look the same to every node that runs. A rule must then serve in both, or in neither.
Where refusing in both is possible, the loss is a choice and not an impossibility, and the section says so. [A second reader's check](#the-check) follows them, and then [what was tried](#later-attempts).

## Most disks go back, their hosts reboot, and the rest are silent

1. The cluster loses power at time T. One node stays dead.
2. All disks but that node's are copied at T. The cluster takes a write and loses power. The copies are put back, and that node stays dead.

The running nodes have the same bytes and no seals. The same holds in a large cluster whose disks go back to before their first run.

**This can be mended in part.** The silent node has a record of the nodes whose keeper it is, so those could wait for it.

| rule for a start with no seal | what it gives |
|---|---|
| Count only keepers that are current, or else hear all | Little. A node whose six keepers all went back hears them all, becomes current, and then counts for others. And a keeper's marks are not listed, so one that has lost them can be current |
| Hear one keeper whose present run had a mark from this disk, or else all | The write is safe if a silent node is a keeper of enough of its group. But after a power cut of everything, one dead host stops every node that it keeps, which is two zones of three |
| Hear every node, and distrust all disks if one is shown old | The write is safe while any one disk is the latest. Any dead node then stops the whole cluster after a power cut |

The last two refuse in the first history, where P34 and `a_power_cut_holds_up_no_regional_partition_for_a_dead_node_outside_it` demand service. A stricter form of the second [is now in the product](bugs/outvoted-keepers.md). If no disk is the latest, no rule helps.

A probe of the second rule made the expected failure in `former_groups` pass. Of 100 other stories of restarts, three then failed: that one,
`after_a_power_cut_a_regional_partition_waits_for_no_zone_outside_it` and `no_partition_waits_for_a_stranger_nor_after_mere_crashes_for_a_mate`.
The probe had no model and no level. It also took any matching seal as a witness, though the sealed run may itself have started on the old disk.

## A group goes back to just before a write, and its hosts reboot

1. A zone is cut off, and loses power at T.
2. It is cut off, is copied at T, takes a write, loses power, and is put back.

No byte differs on any node, silent or not, so waiting cannot help. The mends are to refuse after every power cut, against P2, or to confirm no write until another zone has a record of it, against P37.
A keyspace with f_z = 1 does the latter.

## Drives ignore a sync

This is the last pair again, with the drives doing the putting back as the power fails. Keepers notice once the write has been listed. A seal notices a lost end of the log if the host stayed up.
An engine that loses its newest checkpoint while the log survives [loses nothing](#a-lost-checkpoint).

## A run that was vouched for is heard by no live node

1. B stops. A dies. B starts again.
2. B stops, and a copy of its volume is vouched for on another host. It takes a write with A, while C and the keepers are cut off. Both die, and B starts on its first host.

B's disk and seal, and all that C has seen, are the same. `one_that_no_live_node_heard_cannot_be_told_from_a_stop` runs both. P123 demands service in the first.
Refusing is possible: either seals count for nothing, or a word counts only once the silent mate or the keepers have heard of it. Each takes away one half of P123.

## A machine is resumed from a snapshot of its memory

1. B is frozen at T, and thawed. Meanwhile A has died.
2. B is saved at T, and takes a write with A while C is cut off. A dies, and B is resumed.

Unless its host tells it, B has the same memory and disk, and sees the same jump of the clock, or none. C has seen nothing. P34 demands service in the first.
A node could restart with no seal after each jump. That would refuse in the first history, and would miss a clock that is resumed too.

## An operator vouches for an old disk

The word exists for the cases in which the nodes cannot tell, so they cannot check it. They keep [the copies of a fork](bugs/a-fork-that-went-with-its-name.md) that they notice.
A fork that is older than a floor's ancestors goes unnoticed. That is not impossible to mend: a floor could carry more of them. Keeping every copy in doubt would not do, since each node that was away for four elections has one.

## A second disk is lost before a starved repair ends

1. A and B confirm a write that C has yet to get. A's disk is lost, and then B's.
2. There was no such write.

C is the same in both, unless B reported to it between the losses. If B did, and C has no debt, C has every confirmed write, and a salvage could say that it loses nothing.
That would change what the operator is told, and not what survives. It has not been built.

## The check

A model that had not written these arguments checked them against the code, by reading.

| section | verdict |
|---|---|
| Most disks go back | The pair holds. The table's second rule is unsound, since its one keeper may have missed the last listing. A model finds that |
| A group goes back | The pair holds if the hosts are replaced, or go back with their volumes. For a mere reboot it proves less than it says: no byte differs only because the seal is kept in memory. A copy on the host's own disk could count against a volume, though never for it. It would need a second sync for each batch to close the window, and a writable folder that is on no snapshot. That is a choice, and is not built |
| Drives ignore a sync | It holds, as the pair before it does. The lost checkpoint is still untried |
| A run that was vouched for | It holds. A note that keeps each host's last run does not help, since the volume that returns is the one that left |
| A machine is resumed | The pair is incomplete. B's keepers see a difference unless they too are cut off, or the write is less than a second old. With that added it holds |
| An operator vouches | It was wrong for `disk adopt`, which overrode what the nodes could tell. [That is mended](bugs/an-adoption-that-accepted-any-loss.md). More ancestors would only move the limit. A copy could be kept if the floor that drops it cannot be checked and does not name it as a leftover, but a healed disk that has forgotten being told would then keep one too |
| A second disk is lost | The pair holds. The idea after it is unsound as it stands: once C has promised the repair, B and A's new disk can confirm writes without C, and after B's report. So C must also know of no live intent, and the idea then saves no write |

## Later attempts

Each probe was built, run against the tests that it concerns, and taken out again.

### A lost checkpoint

This is no loss. The node is told only that a save has been made, and never that it is durable, and any crash may take saves back. So only the cutting of the log relies on a checkpoint.
If the log lacks a record after the checkpoint that is left, or has a batch from after the lost one, the start reports damage. Otherwise the disk is as a crash before the checkpoint would have left it.
`a_lost_newest_checkpoint_is_damage_or_leaves_what_a_crash_before_it_would` puts back the engines of eight real folders. All open with every record.

### A fork that no floor shows

`a_true_copy_outlasts_any_number_of_elections` shows the loss. A floor is *unchecked* if its oldest ancestor is above the replica's own floor. Each of these rules kept the copy in that story, and each forked a replica within the tolerance:

| a data member forks at | false forks in the walks of `paxos` |
|---|---|
| any unchecked floor | With no old disk at all |
| one that names it neither as a member nor as a leftover | In three of the searches with old disks |
| the same, but only while its disk is current | In the same three, at the seeds 3283, 45 and 851 |

A false fork takes a replica out until an operator acts, against P35. Nor can the last two help a true copy that the revived group still names:

1. C is away. A and B hold many elections, and write on.
2. A and B first go back to before C's last write, and are vouched for.

C has the same disk in both. A and B have only a digest of their whole log, and the last four ancestors, and C can check none of those. Telling the two apart takes a record of every election since any member left, which has no bound.

Offloaded values hide no fork unless they are damaged. By reading, a replica offloads only when it has applied all that it knows to be committed, so its digest is at hand. It reads them back before it takes any message that could commit more.
A floor of format 9 has nothing to check, so the first rule is the only one for it.

### A run that was vouched for

The probe let no seal stand in for the keepers in a cluster of one zone. Five of the 19 stories in the simulator's `seals` then refused with two sound disks of three up, among them `a_process_that_restarts_beside_a_dead_mate_serves`, which is P123.

### A machine that is resumed

The probe had a node take its disk for old after any gap of 2 s between its turns. `so_does_one_that_thaws`, which is the pair's first history, then failed, since a sound disk was judged old.
A restart with no seal instead is a power cut, after which a node waits for its dead mate.

### The check of these attempts

A second model checked two of them against the code, by reading.

| claim | verdict |
|---|---|
| A lost checkpoint loses nothing | It holds. Only `Log::cut` takes a `Checkpoint`, and the node hears the same `Saved` for every save. It assumes that the engine goes back whole, to a prefix of its saves. The test compares each folder that opens, but demands only that one of the eight does |
| Offloaded values hide no fork unless they are damaged | It holds. `offload` needs all that is committed to be applied, and `Replica::handle` asserts that nothing is offloaded. A replica whose values are damaged takes no message |

## After the counterfoil

[A counterfoil](bugs/volumes-put-back-on-rebooted-hosts.md) has ended the loss after a mere reboot, for a group and for a whole cluster. [A vouched run](bugs/a-hidden-run.md#the-fix) and [a resumed machine](bugs/a-resumed-node-that-voted-first.md) are mended too, and each entry has what is left.

### The keepers go back too, and so do all their hosts

1. The machines of a zone's keepers are put back. The zone itself only loses power.
2. The zone's machines are put back as well, to the same moment, and lose a `local` write.

Take a write that follows a quiet time, and put the keepers back to just before it. In the first history there was no such write. Only a node's neighbours and keepers ever hold its position, so no byte differs anywhere, and asking more nodes cannot help.
A node could distrust itself whenever its keepers turn out to be old. In the first history that condemns a zone which has lost nothing, because of disks in other zones. Its `local` partitions then refuse, against P2 and P37. If every machine goes back, nobody turns out to be old at all.

### A true copy meets the other history only after its end

For a chosen name whose other history began with an operator's word, this is [mended](bugs/a-fork-that-went-with-its-name.md#a-history-that-ended-before-they-met). What follows holds for matches, and where no word was given.

1. C is away. A and B write on, and the partition ends.
2. A and B first go back to before C's last write, and are vouched for.

C hears of the same end in both. To tell, A and B must keep the ended generation's ancestors for as long as C may return, which has no bound, while a finished match must leave nothing (P73).
C could keep every copy whose partition ended while it was away. Any node that is down for some minutes would then return with a fork of each finished match, and hold up its own drain and each of those names until an operator acted (P35).
The writes at stake are in a partition that has since been deleted or has expired, which would have taken them in the true history too, unless they had put its end off.

### Floors of format 9, and damaged values

Such a floor has no ancestors, and a replica with damaged values has no digest, so there is nothing to compare. Forking in doubt is the first rule [that was tried](#a-fork-that-no-floor-shows), and it forked sound replicas with no old disk at all.
