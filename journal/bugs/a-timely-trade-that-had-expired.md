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

**Large results.** At first a leader gave no grace at all while its partition had over 4 MiB of results, or 1 MiB of remembered reads, which any busy shop has. It now shortens the grace so that all results fit 64 MiB.
That is two minutes of 20,000 writes a second. An idle partition keeps them too, and a tick drops them once no trade can need them.

**What is left.** A holder gets a trade whose ID is older than its own result time. In one history a write under that ID has changed it, and the trade must be refused (P26). In the other none has, and it must be taken (P28).
Telling them apart takes some bits for each write in the longest result time, which may be a day. A partition with 5,000 writes a second would keep 10 GB because of another keyspace's setting, and could not be moved or repaired. So beyond 64 MiB it refuses.

A retired partition keeps only the spans of its IDs' times. [A patch](a-timely-trade-that-had-expired.patch) has a deleted partition wait out the grace before it retires. It mends that case, and was not kept.
One keyspace with a day would make every `keyspace drop` wait a day, and a short result time would no longer free a name, as `retirement` shows by failing. A filter of IDs in the tombstone would stay for good, and fill after some dozens of writes.

**Why neither has a fix.** Let a holder keep `b` bits, however they are used, and take more than `b` writes within the decider's result time. Call `n` IDs possible, each of which was used or not: there are 2ⁿ histories, and for `n > b`
two of them leave the same bits. Some ID was used in one and not in the other, and a trade under it gets one answer in both. That breaks P26 in the first, or P28 in the second. A tombstone is the same with a small `b`.
The decider cannot tell either, since it never saw those writes. So a larger bound only moves the case. Dropping the values from forgotten results would move it a long way for a partition whose transactions read much, as in the test.
That means loading and rewriting sealed pages in the background, and was not built. We keep P26, since the other mistake pays twice.

**Tests.** `trades::result_times`, `trades::neighbours::a_trade_has_its_deciders_result_time_and_its_id_still_changes_a_holder_once`, and `senders::a_holder_knows_its_ids_for_the_grace_unless_their_results_have_been_dropped`.
Two stories of `results` assert that space is freed at the result time, and now give every keyspace the same one.

**Cost.** It needs level 5. Where result times differ, a partition has up to 64 MiB more on disk and in its snapshots. A leader looks at every keyspace's result time for each write.
