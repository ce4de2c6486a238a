# Trades were refused for their decider's limits

**Found by** a model that tested trades from outside.

**How it showed.** A view of 8 MB was refused as too large while other keys of its partitions were written. A trade got `results_full` where one transaction failed its condition.

**Cause.** Busy partitions are read under holds, and the decision carried all their results in one log entry. A decider tested its budget before its conditions.

**Fix.** A view's results stay with its coordinator, since nobody asks for them again. From level 3 on a decider tests its conditions first.

**Test.** The story `a_view_of_busy_partitions_reads_more_than_a_decision_can_carry`, and `a_deciders_condition_comes_before_its_budget_for_results` in `store`.
Neither bug showed in one rerun of its case.

**Cost.** None is known. `partition_full` can still come before a condition, which is the case `full-of-no-moment`.
