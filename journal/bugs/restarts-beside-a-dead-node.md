# Zones that restarted beside a dead node refused

**Who found it.** The audit's `disk-forgotten`. A model that looked for the causes of the known issues traced it on real nodes, and wrote the rule.

**How it showed.** One node of nine was dead, and the processes of two zones restarted. Every `regional` partition, new name and change to the catalog refused, though no host had rebooted.

**Cause.** A node needed reports from all of another group, or from a sound majority. The dead node's mates could not become sound without it. Seals counted only within a group.

**Fix.** A report to another zone comes with the sender's sealed claim, and says who has not attested it. A group is heard once a majority is sound, or sealed and attested.
The node must still hear every group. Each quorum has a group within f_d, where such a seal is true, and a majority there meets the quorum. The message is new, so this waits for level 3.

**Tests.** `zones_that_crash_together_beside_a_dead_member_serve_unaided` and `a_zone_of_stale_seals_waits_for_the_other_data_zone` in the simulator's `seals`, and `a_zone_of_stale_seals_loses_no_write` in `beyond`.
The model `sealed_zones` tries every quorum and every tolerated set of old disks in three groups of three, and catches three planted mistakes. It takes the reports to be of one era, and has no groups of five.

**Cost.** One small message with a report to another zone, from a node that has yet to catch up.

**What is left.** After reboots there are no seals, and the wait is as it was.
