# `drain` and `remove` gave away forks

**Who found it.** A tester.

**How it showed.** A zone that was given up came back with forks. `drain` called its removal safe, `remove` succeeded, and `status --check` then passed.

**Cause.** The survey counted members, and a fork is none.

**Fix.** A fork on a node that is to go is an obstacle. So is a node that answers, and has yet to count what it holds.

**Tests.** `a_zone_with_forks_is_not_removed_until_they_are_saved`, and `a_node_that_answers_is_safe_to_remove_only_once_it_has_counted_no_fork`.

**Cost.** A node that cannot finish its start must be stopped before it can be removed.

## A node that fell silent

A later tester cut the zone's power while `drain` waited for its forks. The same command then called the removal safe, since only nodes that answered were asked.

The catalog now keeps each draining node's last word, from level 5 on. Memory in the command would not have reached `remove`, and refusing for every silent node would keep dead hosts for good.

## A node that was silent before its drain

**Who found it.** A review. Only a drain took a node's word, so one that had died before it began had none.

**Fix.** Each node now keeps its own word in the catalog, as soon as it has had a fork for a second. `undrain` no longer forgets it, since an operator may call a drain off for any reason. `drain --accept-loss` does.

**Test.** `a_zone_that_falls_silent_with_forks_is_removed_only_if_their_loss_is_accepted`. It takes the place of one in which the zone died during its drain, and which a second drain ended.

**Cost.** A change of the catalog when a node gets its first fork, and when it loses its last.

**What is left, and why.** A host dies, and an operator then vouches for its mates or restores a zone. In one history its disk has nothing that the partitions lack, and in the other it has, and would fork if it started.
It has sent nothing since, so no node can tell them apart. To refuse in both is to ask for `--accept-loss` at the removal of every dead host, which is the usual repair, and the flag would soon be given unread.
The operator's word has accepted that loss already, and `remove` deletes nothing on the host's disk.

## A fork that was found while the root was down

**Who found it.** A tester, on real nodes, in two runs of two.

**How it showed.** A node returned with true copies after a wrong vouch, and `forks list` showed them. It stopped 7 s later, and the operator vouched again. `drain` and `remove` then called it safe, and exited with 0.

**Cause.** Its return also showed that the vouched disks were old, so the root stopped serving. The node could not put its word in the catalog, which is all that a drain reads of a silent node.

**Fix.** If the root has not taken the word within half a second, the node gives it to sixteen others, in as many zones as it can, and repeats that with each attempt.
They record it once the root serves. Until then each shows it in its status, which a drain reads, and keeps it as an empty file, since `disk adopt` may restart them all.

At first it stopped once four had answered. A tester showed that in a zone of five those are its neighbours, which then fell silent with it. It now awaits all.

A bit in each heartbeat would have reached only the peers that monitor the node, and had every one of them write the catalog. It would also have changed every frame.

**Tests.** `so_is_one_that_had_its_forks_only_while_the_root_was_down`, which also restarts the holders, and `every_zone_gets_the_word_however_many_neighbours_answer_first`. Both testers' scripts now end with a refusal.

**Cost.** One more call between nodes, from level 5 on. A holder that was down may record a word that is stale. Its node corrects that, or else the drain needs `--accept-loss` again.

**What is left.** A node that reaches no other, or whose holders all fall silent too, is like one that [was silent before](#a-node-that-was-silent-before-its-drain): no node that answers has heard anything.
