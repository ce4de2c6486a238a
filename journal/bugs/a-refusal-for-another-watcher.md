# A watcher was given another's refusal

**Found by** a tester.

**How it showed.** One spectator watched after a version that was one too high. Before the refusal was back, that version was made, and a second watched after it at the same node. It was told `changes_gone`.

**Cause.** A subscription gave its step's failure to all who had joined, also to those who came after the leader had judged it.

**Fix.** Steps are numbered. A watcher is told a failure only if it had joined before that step began, and otherwise shares the next step.
Ending its call with no changes would have been shorter, but a crowd would then learn of a true refusal one watcher at a time.

**Test.** `subscriptions::tests::a_failure_is_not_told_to_those_who_joined_after_its_step_began`.

**Cost.** Such a watcher hears of a true failure one step later.
