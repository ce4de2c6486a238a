# A late question from before a reboot spoils a seal

**Found by** the simulator's seed 1000131, once other changes had shifted its schedule.

**How it showed.** n2 lost power at 6.1 s. At 12.5 s n1 died for good, and n2's process restarted with a matching seal. It waited for n1 all the same, and the root had no leader.

**Cause.** The trace shows n3 answering, at 8.3 s, a question of n2's run from before the power cut. By reading, n3 notes that run after the present one, n2 takes it for a stranger that interrupted its line, and `Succession::disown` drops its claims. That rule is as it was in `559070fa`.

**A fix that was undone**, since it [could lose a write](#the-check), where the bug only waits. Each end used what it knew.

- The asker passes over the mere question of a run that its disk has been through. That run came before the line. The model of seals already orders runs by their starts, and not by the arrival of their questions, so the fix did the same. [That holds only if runs never overlap](#the-check).
- A neighbour that has sighted the run, and another since, leaves the question unanswered until that run has shown itself to be the present one. To the protocol that is a lost message.

The second alone did not mend the seed, since n3 had rebooted too. An earlier run that is still alive beside its successor is a stranger as before, once it has answered a neighbour.

**Test.** Simulator `seeds::known_issues::a_late_question_from_before_a_reboot_spoils_no_seal`, which is expected to fail. The test of the 300 seeds that issue names excuses this one seed.

## What that fix left

A run that ended before it claimed a mark is not in its disk's history. If a neighbour has no memory of it either, its late question looks like that of [a vouched run on another host](a-hidden-run.md) which could speak and not hear. That one must spoil the seal.
Logging each run before its first question would tell them apart, but runs that end at once would then push the listed one out of the history.

## The check

A second model checked both rules. The neighbour's only drops a message, and is safe. The asker's went into the model of seals as `excuses_own_runs`, and every earlier bound passes with it.
But there each run ended before the next began. With a run that freezes, the model finds a loss that only the asker's rule allows:

1. A run of A claims a mark, and freezes before C has seen its question.
2. A copy of its volume catches up on another host, and stops.
3. The first run thaws, takes C's report, and confirms a write with B. Both die.
4. The copy starts again. It passes over the question that C saw, so C attests its seal, and they serve without the write.

By reading, the code needs more luck. The first run must have had its mates' watermarks before it froze, must not reach its keepers afterwards, and must be cut off from C before C sees it alive.
If it had C's report before it froze, it need not ask, and the write is lost with or without the rule. Neither history was run on real nodes.
Both are in `crates/cluster/tests/restart/groups.rs`, under `a_run_that_thaws`.

## The fix

The neighbour judges, and the asker excuses nothing. If the run that it last saw alive answers again, it forgets the questions of other runs in between, provided that it has reported to none of them.
Such a run is then superseded for good, and the live one counts without whatever it may have done. So the next run of that line can miss nothing that the live one does not. In the loss above C reported to the stranger, which is still remembered.
The model of a group notes a run only when it is sent a report, so its bounds cover this rule. Nothing new is stored or sent.

**Test.** `a_question_spoils_a_seal_unless_it_got_no_report…` in `neighbours/seal.rs`. The seed has shifted, and a story with a lagging run passed without the fix, so no whole cluster shows it.

A process that ends within a round trip of the late question still waits.

**The models.** That the model of a group covers the rule rests on one claim: a mate never forgets a run to which it has reported. `in_no_order_of_questions_is_a_run_forgotten_that_got_a_report` now takes the real sightings through all million orders of six questions, reports, answers and restarts, among three runs.
The models then ran again, and passed: the two of runs that thaw (90,553 and 133,136 states), seals on other hosts (687,808), and crashes beside a dead mate (56,421).
