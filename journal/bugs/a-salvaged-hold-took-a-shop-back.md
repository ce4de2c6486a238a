# A hold that came back from a salvage took a healthy shop back

**Found by** a tester, and a second form by the model.

**How it showed.** A rewind to a moment of a buyer's outage dropped all that the shop had taken since their trade. The model showed the same for a moment just after the restore.

**Cause.** The journal did not know the salvaged hold, so its part seemed to have taken its keys just before it applied. The trade was lowered, and no lowering was a doubt.

**Fix.** A part beyond a loss is grafted, and doubted. From level 5 on, a salvaged hold dates from its restore. A lowering is a doubt if it undoes more than a second, or if its trade has a partition that was lost.

**Test.** `across_lost_zones_and_salvages_it_is_exact_or_it_refuses`, `a_lowering_that_the_clocks_cannot_explain_is_a_doubt`, and `feed_links::a_hold_that_comes_back_from_a_salvage_is_as_old_as_the_restore`.

**Cost.** None.
