# An idle leader never resent its answer to a member that was behind

**How it showed.** Seed 81000177 ended with a leader that still awaited a member that was up. A late `Behind` had reached it while it was idle. It took back that member's votes and
introduced its ballot again, and that frame was lost. It sent nothing more for 100 s. Nothing wrong was answered.

**Cause.** Only a partition that has said that it awaits answers is told of losses, or reminded. The answer to a `Behind` did not say so.

**Fix.** It does now, since [the fixes for news that did not arrive](news-that-did-not-arrive.md). That costs nothing, and changes no format. The seeds draw differently since, so the first case was not run again.

**Test.** `an_idle_leader_resends_its_lost_answer_to_a_member_that_is_behind` in `resends.rs` holds a `Behind` back for 5 s, and loses the answer. It fails without the fix.

## A wider fix that was not kept

`Partition::handle` could say so after every input that leaves the replica waiting. That passed the story, but it makes the seeds draw differently, and seed 535 then met [another bug](full-a-while-ago.md).
That one has been fixed since. The wider fix has not been tried again.

Reading found one other way for an idle leader to begin waiting unannounced. Any message makes it take back the votes of a member that has restarted, and if it has not raised its floor, it must then introduce its ballot again.
Its next request would start the reminders. No story or seed has shown this.
