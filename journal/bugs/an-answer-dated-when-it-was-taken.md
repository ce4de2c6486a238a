# A node's subscription gave an erased value to a newer token

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** A node that had a player's watch was frozen while a value was written and its partition erased. For 2 s after the thaw, a token that was made after the erasure got the value from it, in 8 runs of 8. `bf22d2d2` does the same.

**Cause.** A subscription keeps with each change a date at which it stood, and gives it to no newer token. It took the date when the answer was read, which can be any time after the leader sent it.

**Fix.** The date is that of the step's beginning. A leader answers only with a quorum's word from after a step arrived, so nothing had been erased by then. Reads from nearby already date an answer by its question, and nothing else keeps a leader's answer.

We weighed adding the time that the step waited at the leader. But that leader may have been frozen too, with the votes in its sockets.

**Test.** `a_change_is_as_old_as_its_step_however_late_the_answer_is_taken`, in `frontend/subscriptions.rs`.

**Cost.** A watcher whose token is newer than the step under way, so at most 5 s old, takes its first change from the leader.
