# Clients that reached only their seeds were stranded

**Found by** a model that tried to break [an earlier fix](behind-a-balancer.md).

**How it showed.** Clients had a forwarded port for each of three nodes. When the first node died, every call of all four SDKs failed.
Behind a balancer, calls also failed once the clients' zone had been removed.

**Cause.** Only the seed that answered first ever carried a stream, and only that of a node of the client's zone.

**Fix.** The seed that last gave a topology carries the stream. If the zone has no node, it stands in for every node.

**Tests.** `a_client_changes_to_another_seed_when_the_first_leads_nowhere` and `a_client_outlives_the_removal_of_its_zone`, in the conformance suite's `balancer`.

**Cost.** The change of seeds waits for the client's search, which comes after 5 s with no node. A client whose zone has no node keeps a few streams to its seed.

**The check.** A second model read the changes to `balancer`, and found them stricter. The two older tests keep their faults and limits, and must now serve new clients too. Only the node that takes the removal differs.

## A seed that is cut off

A model that tested the fix from outside found that all four SDKs stayed on the first seed if its node was cut off from its peers. That node still gave its topology, and so won every search.

Such a node now gives it 700 ms late, so the next three seeds are asked first. That mends all four SDKs in one place, and their older releases too. Refusing would also lock out an operator who asks that node alone.
The test is `a_client_changes_to_another_seed_when_the_first_is_cut_off`. A command that is sent to a cut-off node takes that much longer.
