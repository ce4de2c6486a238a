# Retries and transfers, in two SDKs

**The problem.** The cluster applies a request ID at most once, but a client library can still double a
write or lose an item without any node being at fault. It need only retry under a new ID, or tell its
caller "not applied" about a write that was. Tests of the nodes cannot see this, and a second SDK is a
second chance to get it wrong. [Transfers](transfer-tickets.md) raise the price: when a departure is
said to have failed, its ticket is deleted, and if that was untrue the item is gone.

## The rules that both SDKs keep

1. A write gets its ID before its first attempt. Left empty, each node would give it another.
2. An error's fate covers every attempt. One that was lost, or is still out, makes it *unknown*,
   whatever later attempts are told. Only a success ends that doubt.
3. Nothing below the SDK retries. In Go that means turning gRPC's own retries off.
4. A watch's only state is the version that it has reached.

Go needed two more. A caller may reuse its slices once a cancelled call returns, while an attempt is
still queued. So a request is encoded once, at the start, and attempts share those bytes. And
`errors.Is` sees through wrapping, so a transfer whose third step was cleanly refused would have read
as "not applied" although the item had left. A transfer's error therefore carries the fate of the whole.

The Go SDK is not a port. Rust has one state machine for all calls, ticking every 2 ms. Go runs each
call as a plain loop on its caller's goroutine, with one timer for each stream, because that is how
contexts work. We did not compare their speed.

## How to test them

| option | why not |
|---|---|
| a workload and a recorder in each language | two copies of the oracle, and the SDKs never meet |
| scripted nodes alone | they show only the mistakes that we thought of. Kept for the fates, on a fake clock |
| **one harness that gives orders to either SDK** | chosen. The Go side is one small program that uses only the public API |

`crates/cli/tests/sdks` runs nine real nodes under kills, pauses, cuts and moves. Those only by luck
lose the *reply* to an applied write, which is the dangerous case. So the clients go through relays
that swallow replies, and that hold requests back until their senders have given up. A quarter of the
writes get only 8 ms. Meanwhile both SDKs trade 16 items, crash after each step, and finish each other's
transfers, some of them over a second late.

One run of 24 s, on a busy machine:

| | Rust | Go |
|---|---|---|
| records checked, watches included | 9,772 | 9,184 |
| retries and hedges, at one of two sites | 609 | 791 |
| writes whose outcome was never learned | 228 | 227 |
| parcels that helpers went to finish | 229 | 161 |
| violations, or items made or lost | 0 | 0 |

Two longer runs with other seeds, and one confined to 2 cores, passed too.

## Can it fail?

It passed the first time, which proves little. So we planted eleven mistakes, one run each.

| SDK | mistake | what showed |
|---|---|---|
| Go | sends no request ID | 6 of 16 items lost |
| Go | a lost attempt leaves no doubt | a wrong answer |
| Go | an attempt still out at the deadline leaves no doubt | a version that no write explains |
| Go | a watch sometimes resumes from "now" | a broken watch |
| Go | delivers without the ticket | 41 items instead of 16 |
| Go | deletes the ticket after an unknown departure | 8 items lost |
| Go | sweeps a ticket without looking for its parcel | 12 items lost |
| Rust | sends no request ID | an unknown outcome that names no ID |
| Rust | an abandoned attempt leaves no doubt | a version that no write explains |
| Rust | delivers without the ticket | 38 items instead of 16 |
| Rust | sweeps a ticket without looking for its parcel | 7 items lost |

The lab's `chaos` has markets too. A small run of 40 s finished 1,135 transfers, abandoned 1,129 just
after one of their five requests, and conserved every item. Delivering without the ticket made it fail.

## What surprised us

- We expected a missing request ID to *double* things. In trades it *destroys* them. The departure is
  applied, its retry finds the item gone, and the caller tidies the ticket away. So a transfer is only as
  safe as rule 1, although its last two steps need no IDs.
- Counting items needs a snapshot of several partitions, and late requests can still land after the
  faults end. Two passes that see the same versions are such a snapshot.
- Our first scripted tests for Go ran on the real clock, where a starved fake node could look silent and
  change the expected fate. On `testing/synctest`'s clock they are exact, so the SDK asks for Go 1.25.
- A limit that spared the lab hopeless searches also kept Porcupine away from every history here, and
  the test stayed green. It now checks that each partition was given to Porcupine.

## What is left

Reading the Rust SDK's retries against these rules found no double write. It did find that moves and
pins carry no ID in either SDK. An abandoned attempt can land after the caller's next one, so a late
*pin* could undo an *unpin*. That costs latency, never data. They have [since been given IDs](go-sdk.md#a-repeated-move).
