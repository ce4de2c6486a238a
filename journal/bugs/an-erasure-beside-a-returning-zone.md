# `erase` succeeded beside a given-up zone that had the values

**Who found it.** A tester of [the first fix](an-erasure-beside-a-fork.md).

**How it showed.** A zone was given up, and came back. While it was cut off, and for 2 s after that, `erase` exited with 0. The zone's copies then became forks.

**Cause.** The command looked for forks that their nodes had judged and counted. A node that is cut off has heard of no later generation.

**Fix.** [`backup/unerased`](../../crates/backup/src/unerased.rs) asks each node that answers for its record of each name, in the editions that the node itself knows of.
A copy counts if another node knows of a later generation. In a zone that has been fenced it also counts if no partition took the erasure, as with a match that ended with the zone.
A node of such a zone that answers, but cannot yet say what it holds, as while it starts, fails the command.

| also weighed | why not |
|---|---|
| Count every copy below the erasure's version | A follower hears of a commit late, so ordinary erasures would fail |
| Fail beside any node that cannot say | One that waits for its keepers would stop all erasures, and it has the erasure to come |

**Test.** `erase::an_erasure_does_not_succeed_while_a_given_up_zone_that_is_cut_off_has_the_values`.

**Cost.** Two more calls to each node, and a listing for each edition. With a copy to name, the command waits 3 s for it to go by itself.
