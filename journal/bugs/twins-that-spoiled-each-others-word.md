# A dark zone held up the roll of a zone whose hosts run several nodes

**Who found it.** A tester of the runbooks.

**How it showed.** With one zone of three dark, the second host of another came back unable to vote in `regional` partitions, and `can-stop` refused the third.

**Cause.** A run's *gaps* were one set of nodes. Two nodes of one host restart together, so each had the other as a gap, and each later run took over both. It then preferred the gaps that it had from asking everybody, which were the dark zone.

**Fix.** Gaps may have pairs. A reporter's gap for a node of its own host counts only in configurations that have both. That is the old rule for each group, stated more exactly, so no safety rests on the hosts being true.
A gap for its own twin also no longer makes a run prefer another claim.

| also weighed | why not |
|---|---|
| Leave the twin out, since no group has both | A group may be older than what is known of its hosts. The model finds the false claim |
| Pairs for any two nodes | Their number grows with the square of a zone |

**Tests.** The model in `neighbours/twins.rs` runs real `Neighbours` through every order of two restarts of one or two nodes of six, each beside any silent node, and compares each claim with the rule for one group. `EDGEWARD_MODELS=whole` makes that three.
The simulator's `rolling::hosts_with_two_nodes…` has the story, and the case on real nodes passed.

**Cost.** Pairs are a new form in reports and seals, so they need level 5. The roll to this release still waits.
