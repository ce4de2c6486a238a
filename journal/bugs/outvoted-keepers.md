# Keepers that had gone back outvoted the one that knew

**Who found it.** The simulator, and then a model that put back eight volumes of nine on real nodes.

**How it showed.** The hosts had rebooted, and the ninth node was silent. The cluster served without the later writes. Disks that went back to before their first run passed in the same way.

**Cause.** A majority of keepers meets every listing only if those keepers have forgotten nothing. Nothing asked whether they might have.

**Fix.** A majority counts only if it is [firsthand](../../docs/internals/keepers.md#at-a-start), or the disk has the seal of a run that passed. Otherwise all keepers must answer, and one is enough against the disk. It needs level 3.

The model `silent_keepers` came first. With one to six keepers, no run passes without a listing that any keeper has held ever since. It has no stale seals, late swaps or changes of keepers. It refutes each cheaper rule:

| rule | what passes |
|---|---|
| One firsthand keeper is enough, as in the first probe | That keeper missed the last listing |
| Any matching seal is enough, as in that probe | The second start on the old disk |
| Hear all, and go by the majority | The keeper that knows is outvoted |
| A first run's claim is a witness | The second start on an unused disk |

**Tests.** `a_cluster_that_goes_back_on_rebooted_hosts_waits_for_the_one_node_that_knows` in the simulator's `keepers`. `old_disks_wait_for_a_zone_whose_return_only_silent_nodes_know_of` was an expected failure.

**Cost.** After a power cut of several zones, a dead host holds up each node that it keeps, until it returns or an operator vouches. With three zones of three, that is both other zones.
That breaks P34, which stays promised. [No rule can keep both promises](../losses-that-remain.md#most-disks-go-back-their-hosts-reboot-and-the-rest-are-silent), and the loss is the worse.
Four tests of P34 are now expected failures, with their stories unchanged. Three new ones play the same stories, and demand service once the waiting nodes are vouched for.
A keeper that restarts is also sent one more swap by each idle node.

**What is left.** A group passes if all the keepers of most of its members went back too, though some other node may have a record.
