# An audit from the outside

The simulator and `lab` share one checker, and their authors knew how nodes work. A wrong belief could sit in the system and
its tests alike. So [`audit/`](../audit) starts again from the `.proto` and the documents. Its results are in
[the guarantees](../docs/guarantees.md).

## Giving Porcupine whole histories

Each write with an unknown outcome can double Porcupine's search, and a run with faults has thousands. `lab` gets round that
by ordering operations by version, and searching only samples. We wanted to trust no version, and sample nothing.

So each transaction also adds 1 to a key of its own, its *receipt*. The last scan then says how often each was applied. One
with no receipt leaves the history, where any trace of it becomes a violation. One with a receipt must be placed, and a shared
counter leaves few places for it. Plain puts and deletes have no receipt, so clients retry those until they know. With that,
424,473 operations on 1,420 partitions were searched whole, in under half a minute. Receipts also show the loss of a write that
was overwritten before anybody read it, which linearizability alone cannot.

## What it found

Nothing acknowledged was lost and no history was wrong. All four findings were outside the replicated log.

| finding | cause | now |
|---|---|---|
| A node on an empty disk said `no_such_keyspace`, a final error, for about 200 ms, even to retries of applied writes | It answered from the topology file's catalog | The error is retryable. The simulator had just found this too |
| A revoked admin token made fresh tokens at a node on an empty or old disk: 15 violations in one short run | The same catalog has no revocations, and making a token needs no quorum | A node serves only once it has the newest catalog that it has heard of (or its holders have been silent for 3.5 s), and issues tokens only while it serves |
| `/v1/inspect-partitions` panicked its connection's task | The JSON writer held that the API has no maps, and one had been added since | Maps are written as objects |
| A watch after version 2⁶⁴−2 killed the leader, in a debug build only | An addition overflowed. A release build wraps, so the same attack on it had shown nothing | It saturates. Send bad input to a debug build too |

We went looking for the second because of the first: whatever else is in the catalog must be just as stale.

## What the audit got wrong

- It passed the panic at first, because the node stayed up and nothing read its log. It now reads the logs.
- It took a closed connection at the peer port for a rejection. A node also closes a second connection from a peer that it
  has, so the test would have passed with no authentication at all. The control, with the right certificate, gave that away.
  It now tests whether the node goes on reading.
- Killing processes keeps the page cache, so it says nothing about syncs. Real power cuts do, but only if they really drop
  writes. We showed that with nodes whose syncs and direct writes were disabled: 1,157 violations of promise 1.

## Serving without the catalog

The wait for the catalog ends after 3.5 s, since the root partition's election may need the node's vote. That
let a revoked token in again. But the election needs only its vote, so the node now votes and still turns
clients away, until it has the catalog. One switch had been standing for two decisions.
