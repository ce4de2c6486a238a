# A timely trade was called expired

**Who found it.** Two testers. The fault model had called it a limit.

**How it showed.** A trade's ID was 8 s old, and its decider kept results for 2 minutes. It failed as `request_id_expired` with the fate `unknown`, because another part's keyspace kept them for 2 s.

**Cause.** A holder must know that the ID has not changed it (P26), and had forgotten.

**Fix.** Forgotten results stay in their pages for a grace, up to the longest result time of any keyspace. Only trades' attempts look at them, so writes, `Outcome`, the budget for reads and retirement are as before.
The leader puts the grace in the 16 spare bits of each write's horizon. Any other way of forgetting, such as an erasure or a restore, ends it.

| option | verdict |
|---|---|
| Let a holder that has forgotten take part unchecked. | An ID that a write had used would change it again. |
| Forget by the longest result time everywhere. | A short one would then free no budget for reads, and one keyspace with 24 hours would make every partition keep a day of results. |
| A Bloom filter of forgotten IDs. | It saturates sooner than the pages fill, and would be in every head. |

**What is left.** Any answer for a holder takes some bits for each of its writes in the decider's result time, which may be 86,400 times its own. So a leader gives no grace while its partition has over 4 MiB of results,
about 150,000 writes, or over 1 MiB of remembered reads. Nor has a retired partition any. Those still refuse, which is an open bug.

**Test.** `trades::neighbours::a_trade_has_its_deciders_result_time_and_its_id_still_changes_a_holder_once`, and `senders::a_holder_knows_its_ids_for_the_grace_unless_their_results_have_been_dropped`.

**Cost.** It needs level 5. Where result times differ, a partition has up to 4 MiB more on disk and in its snapshots. A leader looks at every keyspace's result time for each write.
