# Refusals and slow recovery on an overloaded host

[Five runs of the check](../runs/the-check-of-b41a581b.md#eight-runs-at-a-time) failed under a load of 300 to 400. Only the audit's own logs were kept, so the causes below are inferred from those and from the code. Neither is fixed.

## Refusals during a rolling restart, or a zone's return

**How it showed.** `n7` refused a read as `not_serving` in 2 ms while `n2`, of another zone, restarted. `n14` did so in 31 ms, 19 s after a zone that it is not in had returned. The runs had 66 and 64 such failures.

**Cause.** A node that is neither starting nor stopping gives that message to a client only when it has stepped aside, for a disk that is stalled, damaged or out of room, and neither run harmed a disk then. A peer's refusal is never passed on.
So the bystander's disk had kept it waiting for over a second, as [disks on such a host do](disks-that-stall-by-turns.md). The restart and the return played no part but to be the time in which the audit allows no refusal.

**Why it stays.** That stall is a second fault, and for it we promise the very refusal: P40, "steps aside, refuses retryably". The SDKs then ask another node, which the audit's probes do not.
Holding the request until the disk moves would break P40, and keep a client from a node that could serve it. Passing it on would need a way of routing that touches none of the node's own replicas, not even the directory's,
since they may not vote. We did not try that.

**Tests.** `rolling` has a story for each, which first runs with no stall and must then fail nothing.
They were expected failures that forbade the refusal which P40 requires. They now allow it only from the stalled node, only while it has stepped aside, and demand that its neighbour serves then.

## Over a minute to be whole

**How it showed.** In three runs, some node reported partitions that were short of replicas or of a leader at every look for a minute.

**Cause.** All three ran with `--repair-after-s 2`, a tenth of the default, and a cache of 1 MB. Their logs show no single repair that hung, but one wave after another. In `harmed-disks` no idle partition was short 41 s after the fault.
Then `n0` went from 916 replicas to 424 within 12 s, and `n1` from 332 to 585 and back to 248. In `crashes`, with the count down to 5, over 500 partitions had lost their leader at the last look.
So nodes kept stepping aside or falling silent, were replaced in their groups after 2 s, and were taken back. On starved nodes each such wave is slow, and so is the sweep that finds it over.

In the simulator, with slow disks of which the next stalls for 4 s every 6 s, a zone of 5,000 partitions was whole between some stalls with the default wait, and not for a minute with 2 s.
That came within one partition of passing, so it is not the test.

**Why it stays.** A node cannot tell such a stall from a loss, and waiting longer than the operator has asked would leave data with too few copies. On a host like this, keep the default. We changed nothing.

**Test.** `health::known_issues` has one wave on starved nodes, which report trouble for 110 s after it. They must be whole after four minutes, so a repair that is stuck does not pass for this bug.
