# A trade was rejected for a state that never existed

**Who found it.** A model that tested the fix for [a trade unlike a transaction](a-trade-unlike-a-transaction.md).

**How it showed.** A trade added to a stock if a shop was open, and the stock was a number whenever it was. Of 296 such trades, 68 got `not_an_integer`.

**Cause.** A part whose action failed held nothing, and the others were released before the decider tested its conditions.

**Fix.** Every part holds its keys for as long as the decider may test its own. It needs level 3.

**Test.** `an_actions_error_and_the_conditions_are_of_one_moment`.

**Cost.** Such a trade holds its keys for two more commits.
