# A late question from before a reboot spoils a seal

**Found by** the simulator's seed 1000131, once other changes had shifted its schedule.

**How it showed.** n2 lost power at 6.1 s. At 12.5 s n1 died for good, and n2's process restarted with a matching seal. It waited for n1 all the same, and the root had no leader.

**Cause.** The trace shows n3 answering, at 8.3 s, a question of n2's run from before the power cut. By reading, n3 notes that run after the present one, n2 takes it for a stranger that interrupted its line, and `Succession::disown` drops its claims. That rule is as it was in `559070fa`.

**Fix.** None yet. A question from a run that was sighted earlier might be left unanswered, but that changes a safety rule and needs the model first.

**Test.** Simulator `seeds::known_issues::a_late_question_from_before_a_reboot_spoils_no_seal`, which is expected to fail. The test of the 300 seeds that issue names excuses this one seed.

**Cost.** None.
