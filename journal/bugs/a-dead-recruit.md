# A repair took a node that was known to be dead

**Who found it.** A tester who traced old stalls.

**How it showed.** One node of four had died long before. Another came back on an empty disk, and for 3 s half of the partitions had the dead node in its place.

**Cause.** A leader hears of a new disk before its node is up. `Placer::group` then had no node that was up, and its last resort took any in the order of the copyset.

**Fix.** Last resorts have an order: a node that is up, then the new disk of a member's node, and only then one that is down. A group still takes a dead node if its zone has no other.

**Test.** The simulator's `repair::a_lost_disk_is_replaced_by_its_nodes_next…`.

**Cost.** None that we know of.

It may also explain the two leaderless partitions of the audit's `old-candidacy`. That has not recurred, so nothing shows it.
