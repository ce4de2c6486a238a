# Unanswered requests

## The problem

The fifth promise is that no request is dropped in silence. A variant of `idle` broke it twice, with
about 1,500 requests after a restart, and we had put that down to a starved machine. The simulator
never showed it: there a node answers every request by its timeout.

## What it was

We ran one zone of three nodes, with the lab, on two cores that others were using too. Each node got
about a fifth of a core.

```sh
taskset -c 0,1 edgeward lab run scenarios/idle.toml --seed 7 --duration 4s --set warm_up_s=1 \
  --set cluster.zones=1 --set 'cluster.nodes_per_site=[1,1,1]' \
  --set partitions.regional_share=0 --set partitions.count=100000 --out results/starved
```

That gave 121 violations, and 944 with 170,000 partitions. One node's counters showed 24,000 elections
in the 20 s after the kill, and as few as four turns a second where there had been hundreds.

A node starts a request's clock when it takes the request in. But a node that is behind with its peers
takes in one submission a turn, on purpose. So requests waited in front of it with no clock running.
Their stream answered pings all along, so the SDK saw a healthy node with slow calls, and stayed.

## Options

| | |
|---|---|
| Take requests in whatever the backlog | Not built. It undoes the [overload](overload.md) rule that begun work goes first. |
| Refuse stale submissions as the node reaches them | Not built. It still needs the node to get there, and covers neither the admission queue nor one long turn. |
| **Let the stream time its own calls out** | One timer for each stream, set for its earliest call. It does not matter why the node is late. |

The stream waits 50 ms beyond the timeout, since the node's own verdict says more. Then it answers
`timed_out`, which for a write means that the outcome is unknown, and the SDK tries another node. The
call keeps its room until the node has answered it, so a client cannot pile more onto a slow node. Single
calls do the same. The SDKs now keep a tenth of a long call's time back for that answer, and not only 30 ms.

The same command then passed: 301,081 operations, no violation.

## What it taught us

- We had guessed at lost messages after the restart. Nothing was lost: the deadline was measured from
  the wrong place. A promise to clients must be kept where the client's request arrives.
- "The machine was starved" explained why it was slow, but not why it was silent.
- The simulator's clients reach nodes in no time, so it cannot see any queue in front of one.

A process that gets no CPU at all is still silent. Only its clients can deal with that, and
[they do](leaving-a-silent-node.md).

## Slow recoveries on a starved machine

The audit had three times seen a partition take 8 to 15 s to accept a write, and could not bring that
back. We suspected a timer: resends back off sixteen-fold, on top of up to 2 s of slack.

To see, we starved a simulated cluster of 16 nodes, in an experiment that we did not keep. Every node ran
for 5 to 20 ms and was then paused, over and over, for a time drawn on a log scale. We cut off a leader or its
zone, and probed with one write at a time, from any zone, with a timeout of 2 s. There were 300 seeds for each row.

| pauses of up to | first write, median | p99 | worst |
|---|---|---|---|
| 100 ms | 0.8 s | 2.2 s | 2.5 s |
| 300 ms | 2.0 s | 4.2 s | 6.4 s |
| 600 ms | 4.1 s | 9.0 s | 9.5 s |
| 1,000 ms | 5.2 s | 11.6 s | 15.2 s |

So pauses of under a second are enough to give those figures, and no run was stuck. In the two slow runs that we
followed to the end, the timer that we had suspected played no part that we could see. Noticing the death took about
2 s, because starved nodes [widen their timeouts](election-storms.md). The election took under 2 s more. The rest was
probes that timed out on their way to a leader that was there, since each hop waited for a paused node. We changed nothing: shorter
timeouts are what made storms. This shows that starvation can explain the three cases, not that it did.

## The second time

Three more runs broke the promise: 240 nodes with one machine saturated, `big-data` on a disk that stalled, and a short `chaos` under
load. We brought back the first two. For the first, one of three lab machines, with its load and its site's three nodes, shared a
core with a busy loop at the lowest priority. For the second we [stalled every disk](cold-reads.md) for 15 s. The check was right, and is as it was.

| where a request waited, or its answer was lost | now |
|---|---|
| In a starved node's socket. Its clock starts when it reads a call, and its answers to older calls kept the stream alive. | The SDKs give an attempt up 400 ms after its timeout, and go to another site. |
| Between the nodes of one starved site, which fell silent in turn. | After two, the SDKs leave the site. |
| In the Rust SDK, which threw away an error from a node that it had left. | It is kept, and given if nothing better comes. |
| In a client that had itself been held up, and looked at its deadlines before its sockets. | It first gives its streams as long again, up to 250 ms. Nor does its pause count against a handshake. |
| In the Rust SDK, when every node had asked to be avoided. It sent nothing, and said `unreachable`. | With 2 s left it asks one of them, so that the caller hears a node's refusal. |
| Behind a read of the disk on the node's thread. | See [cold reads](cold-reads.md). |
| In the lab, whose clients wrote their history to the disk on their own thread. | Another thread writes it. |

| partitions with an unanswered request | before | after |
|---|---|---|
| a starved machine, four runs | 594, 887, 94, 0 | 0, 0, 0, 0 |
| a tenth of `big-data`, every disk stalled | 4,940 and 4,937 | 0 |

The first row's changes were made together, so we cannot say which mattered most. We had expected the second to end once nodes no longer froze, and it
stayed at 4,894: they now all stepped aside, and the SDK would not talk to any. Our first cure for that made things worse, since a stalled node refuses
as overloaded, and calls that could have outwaited the stall failed at once. The short `chaos` passed three starved runs both before and after, so
for that we have only the likeness of the symptom.

## The third time

When machines could be had, the [240 nodes](runs/up-to-288-nodes.md#the-run-that-failed) ran again, on `5f6c1c7`. **58 requests went unanswered, where it had been 4,708. This is not fixed.**

- All 58 were made on two of the five machines that ran three sites, and 46 on one of them. Nearly all fell in the 18 s between the killing of a node in each other zone and the zone's loss.
- That machine's own load was 0.3 to 1.4 s late at p99. The SDK failed these calls 5.0 to 5.9 s after they began, with a deadline of 5, so it was being held up itself.
- A call makes about three attempts in that time, on two sites or more, and keeps any error that comes late. So for seconds no node's word reached these clients.

Our guess is that the *clients'* machine, or its one tunnel to the others, stood still. If so, no quorum was within their reach, and the check should see that. It is only a guess, so the check is as it was.

To find out, we had the SDK note each attempt, its own pauses, and any answer that came after it had given up. That build then passed twice: with 120 nodes on 13 machines, and with all 240 on 28 others.
So we learned nothing. Next, that trace should go into the lab's violation itself, and one machine of a small run should be starved on purpose, its network included.

## The fourth time

We ran `chaos` on one core, and a `zone-loss` of 16 nodes on four. The hypervisor took half of the cores' time, and both clusters were overloaded from the start, so **nothing was traced**.
In the second, each of the five unanswered calls that were printed had been sent to three nodes, and the load itself ran 2 to 7 s behind.
Such a call reports the client's last connection error, which named a dead node. So `unreachable` in a report does not say where a call went.

## Failures in other zones when one is lost

Three runs of `zone-loss` on each of two commits suggested that the fixes since `559070fa` had made it worse. **Six more pairs did not bear that out.** Old and new code both fail
from a few dozen requests to hundreds of thousands, and one seed can give either. The median of nine runs is 225,474 for the old code and 119,044 for the new, which with this spread shows no gain either.

```sh
edgeward lab run scenarios/zone-loss.toml --out out --duration 60s --seed 770663818
```

All 54 nodes and the load shared 32 cores that ran nothing else. The first runs' `failed_requests_elsewhere` were 26,374, 27 and 230,876 on `559070fa`, and 295,243, 347,641 and 134,146 on `eefc11e5`.
Here are the others, in the order in which they ran. Zone z1 is silent from 13.5 s to 53 s. The two phases' counts include its own clients.

| commit | seed | failed elsewhere | during the outage | after the return | errors: `overloaded` | `timed_out` | `unavailable` | `not_serving` | `unreachable` |
|---|---|---|---|---|---|---|---|---|---|
| `559070fa` | 770663818 | 225,474 | 225,806 | 0 | 186,631 | 76,870 | 7,675 | 99 | 1,321 |
| `d107f903` | 770663818 | 24 | 372 | 0 | 0 | 76 | 1,002 | 0 | 1,397 |
| `559070fa` | 3047436654 | 320,698 | 320,701 | 314 | 281,209 | 64,240 | 57,126 | 1,146 | 1,403 |
| `d107f903` | 3047436654 | 59,539 | 51,485 | 8,366 | 43,958 | 10,063 | 6,054 | 531 | 1,296 |
| `559070fa` | 1401996934 | 9,757 | 10,104 | 0 | 6,699 | 3,207 | 861 | 81 | 1,430 |
| `d107f903` | 1401996934 | 10,445 | 10,767 | 0 | 7,317 | 3,066 | 785 | 0 | 1,339 |
| `39b3d33b` | 770663818 | 119,044 | 119,381 | 0 | 86,878 | 36,374 | 2,321 | 29 | 1,374 |
| `559070fa` | 770663818 | 230,536 | 230,903 | 0 | 189,380 | 44,336 | 44,113 | 817 | 1,518 |
| `39b3d33b` | 3047436654 | 468,609 | 380,977 | 87,989 | 294,634 | 56,000 | 172,527 | 9,099 | 1,533 |
| `559070fa` | 3047436654 | 124,398 | 124,711 | 0 | 86,125 | 20,506 | 27,071 | 819 | 1,303 |
| `39b3d33b` | 1401996934 | 2,675 | 3,002 | 0 | 1,394 | 1,290 | 809 | 0 | 1,357 |
| `559070fa` | 1401996934 | 366,990 | 367,329 | 0 | 308,850 | 84,777 | 19,383 | 518 | 1,464 |

None of the twelve had a violation. A write took 357 to 374 µs of CPU on the old code, and 359 to 367 on the new. In the last six, we patched the lab to print the second, zones and class of one such failure in eleven.

- **They follow the loss.** Apart from a few dozen, the first to fail were due 1 to 7 s after it, and the failures went on for 4 to 19 s.
- **They strike z0 and z2**, whose clients had 78 to 99% of them. Over half were to `local` partitions.
- The seven runs that failed over 100,000 had 20,977 to 37,411 elections during the outage, and the other five 20,978 to 22,272. Some began to fail with no node newly found slow.
- We had guessed from a low `bystander_p99_ms` that a run's failures came at the return. That does not follow: the last run's was 328 ms, and it failed none after the return.
- Each run left 1,296 to 1,533 requests unanswered. A report lists 100 of them, and in the last six all those were z1's own clients, just after it went silent.

This fits [neighbours that have no time for both their clients and the lost zone's partitions](bugs/returning-zone.md#what-is-left). We took no profile, so we do not know what tips a run, or whether nodes with cores of their own would fail. We changed nothing.

**The return may still be worse.** With seed 3047436654 the new code failed 8,366 and 87,989 requests after it, and the old code 314 and 0. The other seeds failed none on either.
About 85% of the 87,989 were the returned zone's own clients, from 3 s after the return until the load ended. That run was also the most disturbed: the hypervisor took 1.5% of the cores' time before the fault, against at most 0.7%.
[Earlier code](bugs/returning-zone.md) failed as many at a return in some runs. Two pairs cannot settle it, so more runs of that seed come next.
