# Each retry waited for a commit of its own

**Who found it.** A check of the promises, and a model that looked for hangs made it repeat.

**How it showed.** With syncs of 3 s in its zone, a match of 12 s ended before any attempt of 5 s at issuing it was answered.

**Cause.** A retry joined its original's slot only while the original request was still waiting. After a timeout it was proposed again, and timed out in turn. The write to the registry also had [a fixed 3 s](slow-zones.md).

**Fix.** A retry is compared with the slot itself. If that has been applied, and the group's disks are late, the leader answers from the remembered result.

**Test.** `slow_disks::a_retry_gets_the_answer_of_the_attempt_that_timed_out`.

**Cost.** While disks are late, each write is looked up among the results.

## What is left

In the case `short-match`, 11 of 12 calls now succeed, but after 12 to 15 s, which is too late. Before, two of six were in time and the rest never succeeded. The registry and then the match must sync in turn, and each sync first waits for the one under way.
Only a birth with fewer syncs, or in another zone, would be in time.

## A birth with one sync less

A birth takes three syncs in turn: the registry's, the creator's of its ballot, and the followers'. [A patch](retries-that-began-again.patch) lets the first ballot's proposals leave before the creator's sync, since that ballot names one run.

| | today | with the patch |
|---|---|---|
| Six issues in the simulator, with syncs of 3 s | 15 to 17 s | 9 to 11 s |
| The model `a_creator_leads_in_two_runs…` | passes | loses a committed value |
| The same with `old-disks`, so that runs have numbers, as a real node's do | not run | passes, in 376,734 states |
| The simulator's stories of matches | pass | pass |

So it can probably be mended, and the loss comes from a model whose two runs look like one. **The patch is not applied.** It takes a guard from every birth, needs that model changed, and has had no seeds, real nodes or second reader.
The registry's sync must still come first, or a retry could make a second partition. The expected failure is `slow_disks::open_bug_a_match_is_issued_within_four_syncs`.
