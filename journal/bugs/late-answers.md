# A starved node answered after the deadline

**How it showed.** In [the dip](../flow-control.md#with-everything-else-in-place), nine nodes on one core lose nine tenths of it for 5 s. Up to 239 calls got no answer by their deadline, which breaks promise 5.
Each was answered in the end, up to a second late.

**Causes.** All had waited for credit, and the SDK sent them with as little as 500 ms left, to a node that then took longer than that to read them. The node allowed for its own lateness only once a request had reached
its loop, so the timers of streams and single calls, which speak for a loop that is behind, did not allow for it at all.

**Fix.** The frontend takes the lateness off a timeout as it reads the call. A starved node sets `min_time_ms`, and all four SDKs keep back a call that has less time left. It stays held, so it fails as `overloaded` and is in no doubt,
unless the node recovers first. [Flow control](../../docs/internals/flow-control.md#starved-nodes) has the rules.

**Attempts that failed.**

1. A first probe let the SDK guess from the node's last silence, and never sent a call that it had passed over. It failed 22,265 requests in the simulator's dip, whose limit is 10,000. So the node decides, and such calls go first when it is well.
   That probe also stamped each call with the time of its sending. We did not keep that, since it would charge the time on [a slow link](slow-links.md) to the call as well.
2. With a node starved from a turn 100 ms late, and well after 150 ms, a real dip still left 66 calls unanswered, and longer, milder dips in the simulator left up to 1,085. A node seems well whenever its clients hold back. And when it went silent,
   its oldest calls moved to an idle peer on the same crowded core. They now stay.
3. A node that then said that it was well got all of its oldest calls at once, and was starved again: 174 unanswered in a real dip. It now takes an old backlog 128 calls at a time, and is well only once no turn has been 15 ms late.
4. With 8 ms in place of those 15, the simulator's dip failed 10,686 requests, since a node that was only busy with the backlog still counted as starved.
5. At first we cut such a stream's whole window to 256. The dips passed, but that would also have starved a stream whose calls wait for another zone, just when its node is busy with repairs. Now only each grant is limited.

**Tests.** `overload::a_long_dip_leaves_no_request_unanswered`, its counterpart with the mistake `SendingLate`, and `nor_does_a_milder_dip_that_lasts_longer`; the cases `starved: …` in `sdk/cases.json`; and
`a_starved_node_asks_for_time_and_allows_for_the_wait_in_its_socket`.

**Cost.** `ReplyBatch` has a new field. More calls fail retryably in a dip: about 7,000 against 4,800 in the simulator's. Real dips on a crowded machine failed 29,000 to 56,000, where a quiet one had failed 19,000 to 25,000 before. While a node is starved, a call that has waited for credit until it has under 2 s left is not sent. That [no longer holds](returning-zone.md#the-fifth-attempt) for a node that is only busy.

**What no fix can do.** A process that is not scheduled cannot answer. A call that reaches a node just before the node stops running for longer than the call has left still ends by its SDK's own deadline, with the fate `unknown`.

## Calls that were read too late to commit

The long dip still left up to 298 calls unanswered, in 8 of 24 seeds. They had left their clients in its first 220 ms, on credit from before it. One node's turns then ended at 63, 487, 1,354, 3,439 and 5,312 ms.
It read 572 of them in the fourth, with 1.6 s left each, and began to replicate them. That made the fifth so long that their timeouts left after the clients' deadline of 5 s.

| change | seeds of 24 with calls unanswered |
|---|--:|
| none | 8 |
| time a request out earlier, by the node's margin | 6 |
| the same, by twice the tick's lateness | 5 |
| **after two pauses in a row, refuse a read or write that has under twice the last one left** | 1, with 7 calls |

An early timeout comes after the work has been begun, which is what makes the turns long. A refusal also tells the client that nothing was applied. The last seed is not traced.

## Late answers in the audit

On busy cores the audit saw a few answers 1 to 1.8 s after their timeouts, and once a call of the TypeScript SDK that ended 1.3 s late. To trace them we ran the audit, its nine nodes and that SDK on one core beside four busy loops.
Five times a second we read from the kernel how long each thread had run, how long it had waited for the core, and whether it was waiting for the disk.

Of 25,148 calls, 257 ended over 0.4 s late, and 66 over 1 s. No node's thread ran for more than 111 ms during any of them, and none was seen waiting for the disk. During the worst, which was 3.3 s late, the node ran for 32 ms,
waited for the core for 587 ms, and otherwise had nothing to do. The audit's own threads waited for the core for 3.7 s between them, and answers from all the nodes were late in those same seconds.
TypeScript's six late calls were alike: its process ran for 10 to 21 ms of each. On three cores, with harmed disks and large writes, none of 40,719 answers was even 0.3 s late.

So the lateness that we could reproduce was that of processes that were not scheduled, and mostly of the audit itself, which stamps an answer only when it gets to run. We found nothing to fix in the node or the SDK.
The first runs kept no such record, so this does not prove that they had the same cause.
