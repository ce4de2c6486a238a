# A write was confirmed after its partition's time, and then deleted

**Found by** a model that tested trades from outside.

**How it showed.** At level 2 both followers stalled for 0.3 s across a partition's expiry, while a trade's hold was being committed. A later put was confirmed, and then was gone.

**Cause.** At that level the log lets a write into a partition whose expiry a hold puts off. The leader kept such writes back only for holds that it had applied.

**Fix.** Once the partition may be due, the leader proposes no write while another is in flight, since that may be a hold. It counts the expiries that it has proposed too.
Steps that settle a trade pass.

**Test.** The story `a_late_write_does_not_follow_a_hold_that_is_yet_to_apply`.
In one rerun of the case all 6 writes were kept.

**Cost.** At level 2 alone, a write waits for a round of reads if its leader's state is not loaded or not current. That was not measured.
