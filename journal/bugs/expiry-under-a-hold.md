# Expiry under a hold

**Found by** a model that tested trades from outside.

| how it showed | the cause |
|---|---|
| A stranded trade held one key of a partition that had an expiry. A put and a traded sword were confirmed 10 s after that time, and deleted when the hold ended. | Any hold put the deletion off, and only preparations were kept out meanwhile. |
| Six thousand trades took an offer of 2 s, up to 30 s late, with no fault. | Holds that only read overlap, and expiry skipped a key that had any. |
| A key was there 30 s after its time, beside 300 held ones. | A step of expiry looked at the first 256 keys that were due, held or not. |

**The fix** is one rule, in `store/state/expiry`: what is due is seen only by the trades that held it at its time. It needs level 3.
A due key's holds become exclusive, and expiry looks only between exclusive claims. For a whole partition there were three ways:

| option | verdict |
|---|---|
| **Every write waits for the holds** | Safe, but one dark decider stops the writes of a partition that is past its time. Leaders do this below level 3 too. |
| Expire all but the held keys | That loads every leaf, where a deletion loads none. And a held put would outlive the partition whose keys its conditions had seen. |
| Expire it all, and let the holds lapse | It was built first, and [lost confirmed parts](a-part-that-lapsed.md). |

Below level 3 a leader also refuses a preparation that overlaps a hold while some key is due.

**The tests** are in `crates/store/tests/store/trades.rs`, from `a_partition_expires_after_its_holds_and_before_any_write_that_waited` on.

**The cost.** A read of a due key waits for a hold that only read it, and so does a backup. A partition expires as late as its last hold ends.
