# A node failed a new partition for as long as it had traffic

**Found by** a model that tested a live game from outside.

**How it showed.** Many clients wrote to a new name through a node outside the zone where it belonged. That node passed on 25 writes a second, and no reads.

**Cause.** It forwarded one write, rested, and then took the name for free again without asking the directory.

**Fix.** A search that has rested looks the name up again.

**Test.** `first_writes::a_crowd_is_served_through_a_node_that_does_not_create_the_partition` in the simulator.

**Cost.** A creation that has to wait for news of a member asks the directory once more.
