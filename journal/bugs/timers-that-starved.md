# Due timers starved behind others

**Who found it.** A tester. The second form was a documented limit.

**How it showed.** A late worker got a thousand new timers of one busy partition, and none of the 50 oldest. And 1,024 that nobody acknowledged held up all later ones of their partition.

**Cause.** A queue looked at the partitions of which it knew nothing only while no other was ready. In a partition it always began at the earliest timer.

**Fix.** Unknown and ready partitions take turns. A look that finds no timer to lend for the first time is followed by one that goes on past those.

**Test.** `timers::every_due_timer_comes_beside_thousands_that_nobody_acknowledges`, and the test in `feeds/leases.rs`.

**Cost.** A queue keeps up to 16,384 leases for a partition, in place of 1,024.

## Beyond 16,384 leases

**Who found it.** A tester.

**How it showed.** With 20,000 timers of one partition out on a lease of five minutes, 98 of 100 new ones had not come a minute later.

**Cause.** A sweep stopped while the table of leases was full.

**Fix.** [`feeds/bundles`](../../crates/shard/src/feeds/bundles.rs): a full table has the sweep step back, and replace the leases of one look by a range of keys and versions. A timer that is set among those later has a later version, and is not covered.
Forgetting leases would have lent those timers again and again within their lease, and an unbounded table could take 400 MB. The first form stepped back over what it had just bundled, and reached only 46,000 timers of 100,000.

**Tests.** Those in `feeds/leases.rs`.

**Cost.** A bundled timer comes again with the last of its bundle, which can be one lease late. If its worker never got it, it waits for its lease. A partition has at most 4,096 bundles.
