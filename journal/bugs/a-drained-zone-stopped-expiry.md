# A drained zone that was switched off stopped expiry

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of two zones was drained and stopped. After a restart the other served, and expired nothing.

**Cause.** The drained zone still counted among those whose clocks must agree.

**A fix that was undone.** Counting a zone only while it had an active node mended it. A model that tried to break that fix drained two zones
of five, and two fast zones then deleted a key an hour early.

**Fix.** A drained zone counts while it answers. A node that has had no agreed time for 2 s passes over the silent ones, if the rest are at least half of all zones and all agree.
One of those is right whenever most zones are.

**Test.** `silent_drained_zones_are_passed_over_only_if_half_are_left_and_agree` in `cluster`. It tests the rule, and not its caller. A story in the simulator passed with and without the first fix, and was dropped.
In one rerun of the case the key expired.

**Cost.** By reading: if exactly half of the zones are left and their clocks are ahead alike, keys now expire early, where none expired before. That half can be one zone of one node.

**What is left.** A cluster that restarts with most zones drained and silent expires nothing. Nor does a zone that restarts while cut off. Neither can tell that its clocks are right.
