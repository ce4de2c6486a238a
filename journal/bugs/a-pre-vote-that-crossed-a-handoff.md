# A pre-vote that crossed a handoff deposed the transferee

**Who found it.** The simulator, once a change to the census had shifted the timing of seed 0.

**How it showed.** A rolling restart needed an election. No request failed.

**Cause.** A node that had just started asked its mates who leads. The transferee answered just before the handoff reached it, and the old leader just after sending it. Each named the other, and each had voted, so both objections were void.

**Fix.** A first pre-vote is not won if a voter names a leader at a ballot that no voter has promised.

**Test.** `rolling::a_rolling_restart_fails_no_request`.

**Cost.** After a handoff that was really lost, a third member may need one more attempt.
