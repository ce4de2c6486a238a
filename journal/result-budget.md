# A budget for what transactions read

## The problem

A retry must get the first result, so every replica [stores each result](request-results.md), with the
values that the transaction read. Nothing counted those bytes. A tiny request could add
1 MiB to three nodes, while every limit, the early save and the deadline of a move looked only at the
sizes of requests and keys.

An attack on 882a4c8 showed it. 8,000 calls of `Do(Add("n", 1), Get("k"))` on a 1 MiB value took each
node past 4 GiB, and nodes that were killed at that size died again as they replayed their logs. With
4 KB values at 2,000 a second, a partition that reported 4,106 bytes held over 1 GB, and could not be
moved in 60 s.

## Options

Only the last was built. The others fail on paper.

| option | why not |
|---|---|
| Drop the oldest results to make room | That keeps promise 4 only by refusing their IDs as expired, so one client's large reads would turn everybody's retries into unknown outcomes. |
| Remember that the write applied, but not what it read | A client that takes an item with `Get` and `Delete` and loses the reply would lose the item. |
| Refer to the value's page instead of copying it | It helps only values that have a page of their own and do not change. |
| One budget for all result bytes | 50,000 puts a second for 2 minutes are 6 million results of 21 B, or 126 MB. A budget that admits those is too large for the other case, and once it is full it stops every write. |
| **Charge only what gets return, beyond 256 B a transaction, and refuse at 64 MiB** | |

Everything else in a result is in proportion to its request, so the limits on requests already bound
it. The free 256 B let a hot partition read back a counter or a median value at any rate.

## How it works

**The budget is replicated state.** Replicas drop old results at different times, so what a replica
stores cannot decide a refusal. `apply` keeps a separate list of about 64 charges, each with the newest
ID time in it, and refunds a charge when the horizon passes that time.

**The refusal is recorded under the request ID, and is final.** A retryable error would have been
kinder. But a hedged copy of the request could then be applied after a refund, when the client had been
told that it was not.

**The budget is in addition to the 256 MiB for keys and values.** If they shared one limit, another
client's reads could make a put fail, and a full partition could not read a large value as it deletes it.
Results do count in the deadline of a move, in the sizes that decide whether a snapshot is cheap, in the
8 MiB that trigger an early save, and in `Locate`. Those use the size of all results, small ones too.

**Many partitions can each fill their budget.** A node's limits on its cache and on unsaved state see a
result only once it is applied, and a committed write cannot be refused. So before a leader proposes a
transaction, it works out an upper bound on what the gets can return, and reserves that out of 128 MiB
for the node. One partition may hold only as much as it leaves free. The rest are refused as
`overloaded`. This limit is new and replaces none: it belongs in a single admission budget, once there is one.

**An idle partition frees large results.** Only a command moves the horizon, so a partition used to keep
its last results for good. When they hold 1 MiB or more, the leader now proposes a tick as they expire.

## Numbers

Each row is one run of `edgeward demo` with default settings and the Go SDK. Nine nodes and their demo
shared three cores, on a machine that was busy with other work. "Before" is a release build, and "after"
is a test build, so the times say little. Memory is the highest `VmHWM` among the three replicas. Every
transaction is `Do(Add("n", 1), Get("k"))`.

| load | applied | memory | what else happened |
|---|---|---|---|
| before: 1,500 at once, 1 MiB | 32 acknowledged | 3,120 MiB | The other 1,468 had unknown outcomes, and a put to another partition failed. |
| 8,000 at once, 1 MiB | 64 | 169 MiB | 4,674 ended as `results_full`, and 3,262 as `overloaded`. No put to another partition failed. |
| all nodes killed, then 8,000 more | 0 | 145 MiB at the restart | All 8,000 were refused as `results_full`, in 0.4 s. |
| 2,000 a second for 125 s, 4 KiB | 26,775 | 72 MiB | The partition reported 76 MB of results, and moved to another zone in 10.4 s. |
| 5,000 a second for 80 s, 200 B | all 400,000 | 51 MiB | The partition reported 96 MB of results. |
| 40 partitions, 32 at a time, 1 MiB | 2,560 | 1,088 MiB | Every budget was full. After a kill, the nodes were back in 3 s, in 697 MiB. |
| 40 partitions, 8,000 at once, 1 MiB | 421 | 640 MiB | Only 180 were acknowledged. A put to another partition took up to 2.8 s. |

"Applied" is the final value of `n`. Where every outcome was known, it equalled the number acknowledged.

## What we got wrong

The first bound on a result ignored the budget. On a partition whose budget was full, each transaction
still reserved 1 MiB that it could never use, and 7,540 of 8,000 were told `overloaded` instead of the
real reason. The bound is now capped by the room that is left.

The first version also dropped refunded charges only when it added one. The store's model test, which
checks that an expired partition holds no memory, caught that.

## What is left

- **A burst of large results still stalls the node and the stream.** In the burst of 8,000, 1,002 calls
  ended with an unknown outcome, because the SDK had given up on one of their attempts. Over 40
  partitions it was 6,245. A node admits results by their bytes, and not by the time that they take.
- **No limit covers a node's disk.** Forty full budgets took 6.8 GB over three replicas. A client that may
  write could take as much with puts, but it would have to send the bytes.
- **A follower reserves nothing.** It applies what all of its leaders have admitted.
- **Small results have no budget.** They grow with the rate of writes, by up to about 300 B each for a
  transaction of a few actions.
- **A leader that has not loaded a partition assumes the worst**, 1 MiB for each transaction with a get. So
  a node admits 128 of those at a time.
