# A confirmed trade lost a part to an expiry

**Who found it.** Two models that tested the fix for [expiry under a hold](expiry-under-a-hold.md).

**How it showed.** A chest expired under a hold. A client saw that, and only then made the trade's condition true. The trade applied, and the sword was nowhere. At level 2, a write that came just after a pause across the deadline was confirmed, and deleted later.

**Cause.** The hold lapsed, as if the trade had come just before the expiry. But a trade's moment is its decision, which may be later. At level 2 the leader went by the time of the last command.

**Fix.** No hold lapses. A partition outlasts its holds, as a match does, and takes no write meanwhile, by the leader's agreed time. P161 has its first wording again.

**Test.** `a_partition_expires_after_its_holds_and_before_any_write_that_waited` and `no_write_is_confirmed_and_then_deleted_by_an_expiry_that_a_hold_put_off`.

**Cost.** While a decider is dark, a partition that is past its time takes no write, and still shows its other keys. Its expiry is one change, so it must either take the held keys or wait for them.

A second model checked the store's replaced test by reading, and accepted it. The old one demanded the lapse. The new one demands that the part applies, that all old keys then go, and that the write which waited is kept.
That the write waits is the case `expired-and-held`. It accepted that case's change too: an expired value still counts as the bug, and now so does a refused get.
