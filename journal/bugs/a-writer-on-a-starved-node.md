# A partition did not follow a writer whose node was starved

**Who found it.** [A check of the promises](../runs/the-check-of-88e100c7.md#a-partition-that-did-not-follow-its-writer).

**How it showed.** A partition stayed in another zone for two minutes of writes.

**Cause.** It follows its requests to no node that is slow, saturated or short of CPU, and it was offered only to the writer's own site.

**Fix.** From another zone, it goes to any fit site of the writer's zone.

**Test.** `placement::a_partition_follows_its_writer_to_a_zone_although_the_writers_node_is_short_of_cpu`, which was expected to fail and has not changed. The check's own run was not repeated.

**Cost.** It may move once more, when the writer's node is well.
