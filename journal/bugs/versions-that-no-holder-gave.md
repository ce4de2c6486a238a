# A trade's result had versions that no holder gave

**Who found it.** A model that read the fix for [version zero](an-item-at-version-zero.md), and one that tested it during `finalize`.

**How it showed.** The repeat of a trade told an item at version 1 if its holder was lost, and at 2⁶⁴ − 1 if its decider had yet to hear of level 3.

**Cause.** A missing record was replaced by a guess. And the level that a decision needs went by the decider's own part alone.

**Fix.** A result that cannot be completed becomes `request_id_expired`. A decision that awaits any version needs level 3.

**Test.** `no_item_is_told_with_a_version_that_its_lost_holder_never_gave` and `a_decision_whose_result_awaits_a_holders_version_needs_the_third_level`.

**Cost.** The outcome of such a trade stays unknown if its holder is lost, or retires, first.
