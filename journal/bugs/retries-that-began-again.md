# Each retry waited for a commit of its own

**Who found it.** A check of the promises, and a model that looked for hangs made it repeat.

**How it showed.** With syncs of 3 s in its zone, a match of 12 s ended before any attempt of 5 s at issuing it was answered.

**Cause.** A retry joined its original's slot only while the original request was still waiting. After a timeout it was proposed again, and timed out in turn. The write to the registry also had [a fixed 3 s](slow-zones.md).

**Fix.** A retry is compared with the slot itself. If that has been applied, and the group's disks are late, the leader answers from the remembered result.

**Test.** `slow_disks::a_retry_gets_the_answer_of_the_attempt_that_timed_out`.

**Cost.** While disks are late, each write is looked up among the results.

## What is left

In the case `short-match`, 11 of 12 calls now succeed, but after 12 to 15 s, which is too late. Before, two of six were in time and the rest never succeeded. The registry and then the match must sync in turn, and each sync first waits for the one under way.
Only a birth with fewer syncs, or in another zone, would be in time. Neither is built.
