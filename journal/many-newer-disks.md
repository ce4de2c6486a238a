# A member was never renewed once its node had had four newer disks

**How it showed.** A node was started on an empty folder four times while its group had no quorum. The group never took in its last disk, and the next lost disk ended the partition.

**Cause.** Nodes remembered four disks of each node. A disk that is not listed may be newer than the list, so an older one did not count as replaced.

**Fix.** No disk is forgotten. Forgetting one when no partition names it would need a survey of all partitions, and the ones that matter are those that cannot answer.

**Test.** The story `incarnations::a_group_renews_a_member_however_many_disks_its_node_has_had_since`, with up to 70 disks.

**Cost.** Every node keeps one small record for each disk that was ever replaced, and sends them all to a peer whose list differs.
