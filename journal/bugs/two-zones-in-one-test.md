# A test sometimes lost two zones at once

**Found by** CI, and later by runs under load.

**How it showed.** `a_match_that_has_yet_to_retire_stays_finished_without_its_disks_and_its_birth_zone` gives z1 new disks, and kills z2 as soon as they are ready. Now and then `lost restore` said that one partition of the directory was lost too, and refused with `no backup is of local`.

**Cause.** A leader can add a new disk only once its node serves, which is when it is ready. So the kill raced the repair. A partition of the directory that lost the race had one group of three.
That is beyond P1, P34 and P35. What is still promised is a refusal (P15), and a recovery that is given a backup of each keyspace. Without those it would free the names that only they have.
The data of such a partition may be in z1 and z2 alone. The epitaph is then on no disk, and P138 lets the match come back. So the test demanded what no recovery can give.

**Fix.** The test was wrong. It keeps its faults, with no wait between them, and its checks. It now gives every backup, and draws a match whose epitaph z0 has.
Readiness could wait for the directory instead. That would only move the wait into the product, and would keep serving nodes from their clients.

**Test.** Two more take each side of the race for certain: `it_stays_finished_if_both_zones_go_at_once_and_the_directory_with_them`, which demands the refusal first, and `it_stays_finished_if_the_directory_is_repaired_in_between_wherever_its_epitaph_is`.

**Cost.** None.
