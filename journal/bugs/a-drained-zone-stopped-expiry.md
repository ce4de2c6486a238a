# A drained zone that was switched off stopped expiry

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of two zones was drained and stopped. After a restart the other served, and expired nothing.

**Cause.** The drained zone still counted among those whose clocks must agree.

**Fix.** Another zone counts only while it has an active node.

**Test.** `clocks::a_drained_zone_that_is_switched_off_does_not_stop_expiry` in the simulator.

**Cost.** A draining zone's clocks no longer help to outvote wrong ones, as after its removal.
