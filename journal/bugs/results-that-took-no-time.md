# A burst of large results stalled its node

**Who found it.** The author of [the budget for results](../result-budget.md#what-is-left).

**How it showed.** Beside 2,000 transactions at once that each read 1 MB, a put to another partition took 500 to 660 ms, and some were refused.

**Cause.** A leader reserved memory for a result, of which it has 128 MiB, and no time.

**Fix.** A result of over 30 KB takes 2 ns a byte from the time that large reads have, before its write is proposed. So a burst gets about 25 MiB. The slowest such put then took 134 and 127 ms, in two runs, and none was refused.

**Test.** `results::a_burst_is_given_no_more_results_than_take_a_short_turn`. The test of the memory now spreads its burst over a stall of the disks, since a burst at once no longer reaches that bound.

**A bug in the first fix.** It charged the bound that reserves memory, which counts each get as large as the write itself. A tester had 315 of 500 saves of 20 KB refused for their 50 gets of one byte.
Only the values that are known to be there now count. `a_burst_of_saves_that_read_many_small_values_is_served_whole` shows it.

**Cost.** Such bursts are refused sooner, retryably.

**What is left.** Trades are not counted. When they were, a view of many large values had its own later parts refused. Nor is a leaf that is not in memory, or a value that is yet to be applied.
