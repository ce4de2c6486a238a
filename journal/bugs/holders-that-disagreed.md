# Holders that disagreed

**Found by** the model that built trades, which listed it as a limit.

**How it showed.** A decider's zone was lost after one holder had committed. Once it was written off, another holder was released. So the trade was half applied among partitions that had lost nothing.

**The cause.** "I have no decision" counted as "it did not commit", even from a decider that had lost its past. And a commit left nothing that another holder could ask for.

**The fix** needs level 3. A holder keeps a record of its commit until all have committed, and meanwhile tells the others by itself. So they no longer wait for a dark decider if any of them has heard.
A decider that may have been written off since the attempt says so, and the holders then poll each other. A hold that was polled takes no late commit: either a record is found, and all follow it, or none can ever be made.
Polling after every refusal would be simpler. But then a zone that goes dark with a coordinator and one holder would block the other holders, whose decider is well.

A deleted partition may retire with its records, since nothing is left of its part. Keeping it made `keyspace drop` wait for any dark holder, which an older story caught.

**The tests** are the story `the_surviving_parts_agree_when_their_decider_is_written_off`, the store's `a_hold_that_was_polled_commits_only_after_another_holder`,
and the model in `crates/schema/tests/trades/orphans.rs`, which catches three planted mistakes. That model was written after the code, and found no fault in the rule.

**The cost** is the commit that [versions](an-item-at-version-zero.md) need anyway. After a write-off, a hold waits until the trade's other holders can be asked.
