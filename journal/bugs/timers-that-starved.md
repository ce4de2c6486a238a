# Due timers starved behind others

**Who found it.** A tester. The second form was a documented limit.

**How it showed.** A late worker got a thousand new timers of one busy partition, and none of the 50 oldest. And 1,024 that nobody acknowledged held up all later ones of their partition.

**Cause.** A queue looked at the partitions of which it knew nothing only while no other was ready. In a partition it always began at the earliest timer.

**Fix.** Unknown and ready partitions take turns. A look that finds no timer to lend for the first time is followed by one that goes on past those.

**Test.** `timers::every_due_timer_comes_beside_thousands_that_nobody_acknowledges`, and the test in `feeds/leases.rs`.

**Cost.** A queue keeps up to 16,384 leases for a partition, in place of 1,024.
