# A thawed node answered a quarter of a timeout late

**Who found it.** Checks of the promises saw it, and a model that looked for hangs traced it.

**How it showed.** A node was thawed just before the deadlines of calls of 4, 5 and 8 s. It answered them 0.85, 1.1 and 1.85 s late.

**Cause.** A call's clock starts when it is read. The node took its own lateness off the timeout, but always left a quarter.

**Fix.** A call that is read within 300 ms of a standstill counts as having waited through all of it. It gets at least 250 ms, since it may only just have come.

**Test.** `lateness::a_call_that_may_have_waited_through_a_freeze_gets_no_quarter_on_top`. Real nodes now answer those calls 0.15 to 0.22 s late.

**Cost.** A new call that comes in those 300 ms after a long freeze can time out early.

This does nothing for [a node that is starved](calls-that-waited-unread.md#what-is-left).
