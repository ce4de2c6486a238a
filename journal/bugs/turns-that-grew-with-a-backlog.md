# Feeds and timers made turns that grew with their backlogs

**Found by** a tester of `bf22d2d2`, in three forms. The figures are of other partitions' writes, on four cores: the tester's before, and one run after.

| form | cause | fix | before | after |
|---|---|---|---|---|
| 16 groups catch up on changes of 200 small edits | A batch was bounded by its stored bytes, which can hold 300,000 edits. The node that was asked decodes them in one go | A stretch ends after 4,096 edits, and a node's groups take turns at 400,000 a second | some fail, and take 3 s | none fails, and the longest takes 0.13 s |
| A worker holds all 1,250 timers of each of 600 partitions | The end of a sweep had the partition looked at again 100 ms later, for good | It is looked at again only for a lease's end, a due time or a new timer. Timers that are read and not lent share a pace too | p90 330 ms, with full threads | 5 ms, with 5% of a core |
| A token is revoked while 16 groups are behind in 150,000 partitions | Each catalog offered every backlog to every group | Only a new group, or an edition that is newly delivered, is offered any. No backlog is looked at unless its feed has changed | up to 500 ms for each | p90 4 ms |

A change's first edit is not counted, so a feed of plain puts is as quick as it was. We did not charge batches to the time for large answers, since a group that is behind would then have had scans refused.

**What is left.** The pace is the reader's, so one node that all consumers of a large cluster ask can still be given too much. A change of a feed's groups still visits each backlog once, and so does a poll's answer.

**Tests.** The simulator's `backlogs`, and the shard's `a_new_catalog_offers_the_backlogs_only_to_a_new_group`.
