# Trades: one transaction across partitions

**The problem.** Each player has a partition, so every swap spans two. Made of transfers it takes 25 calls and 717 to 1,058 ms, and is not atomic.

## The protocol

It is two-phase commit in which the last participant decides. One partition of the trade is its *decider*, chosen by the names alone, so that every retry finds the same.
The node that is asked coordinates one *attempt*, which has a request ID of its own, with the time of the client's.

| step | in | what it does |
|---|---|---|
| prepare | each other partition, at once | Checks the conditions, holds the keys and reserves room. Its result is remembered under the attempt's ID, so it happens once. |
| decide | the decider | Unless the request has a result or the attempt is fenced: applies its own part, remembers the whole result under the client's ID, and keeps a *decision*. |
| commit, or release | each other partition | Applies the held part, or drops it. The client is answered once all have committed. |
| clear | the decider | Drops the decision, once all have committed. `Outcome` waits for that, and so does a retry that finds the result. |
| inquire | the decider | Says whether it has the decision. If not, it fences the attempt, by remembering a refusal under that ID. |

Reads and writes of held keys wait. An older attempt waits for a younger one's hold, and a younger one gives up and starts again, unless it holds nothing.
A leader with an old hold inquires, and one with an old decision commits and clears, so a coordinator keeps nothing that must last.

## The options

They were reasoned through, and only the chosen ones modelled.

| option | why not |
|---|---|
| Prepare everywhere, and then log a decision | One more commit, and a hold, in the partition that is likeliest to be `regional`. |
| Commit as soon as all have prepared (parallel commits) | One round fewer, but recovery then needs every participant, so any dark zone blocks all the others. |
| Name holds by the client's ID | An attempt that was abandoned would use the ID up, and the client's retry could not succeed. |
| Keep decisions among the results | Those expire after two minutes, and a dark participant may ask much later. |
| A table of fences | It would need its own expiry. Results have one, and a forgotten ID is refused for good whatever the clocks do. |

## The model

`cargo test -p edgeward-schema --test trades -- --nocapture` explores every order of these steps, with messages lost, late and repeated, coordinators that stop, and results that expire at any moment.
It checks that no read sees half a trade, that a request applies once, that every part has its version before the answer, that nothing deadlocks, and that leaders alone can end every hold. It catches each of twelve planted mistakes.
It is a model of the rules, and runs none of the product's code. It has no conditions, expiry of keys, restores or backups.

## What was built

- **Holds** keep the part itself, and plan it again at the commit. Its effects could take 4 MiB, for range deletes, and holds are in the head.
- **A trade that only reads** reads each partition twice, and holds only those whose versions changed. Holds everywhere would create absent names.
- **Backups** find a mark in each part's change, and the cut takes all the parts or none. Trades that do not conflict can apply in different orders, so closing the cut is bounded, and reports doubts beyond that.
- **A new cluster's level** is logged by each founding disk at its first start, and other disks learn it from headers. The first design put it in the topology file,
  which left at level 1 every cluster whose operator wrote that file.
- **A fence is always a remembered result.** At first a refusal as `request_id_expired` or `finished` counted as one. But a restore's refusal ends if the clocks are set back, and a restore revives a match.
  For the same reason an issued decider is located before anything is held, and not meanwhile.

- **`transfer` stays as it is.** It must work at level 1, and its callers begin, list and finish its steps, so a trade would delete none of its four copies.

## What it costs

Three alternating 10 s runs of the city on 32 cores, before and after trades (`4d115d0d`, `c19dd51c`). The hypervisor took 6% in the first run of the second row.

| | write p99, ms | CPU for a write, µs | swap p99, ms |
|---|---|---|---|
| `peak`, before | 14.4, 13.4, 15.2 | 359, 347, 362 | |
| `peak`, after | 18.4, 14.3, 14.9 | 342, 353, 371 | |
| `trades` | 16.0, 15.9, 17.2 | 357, 375, 378 | 31.7, 33.0, 34.1 |

Those swaps were answered after two commits, and [now take three](#the-order-of-versions). Any cost to plain writes is within the noise, which is about 3%. With 32 callers trading both ways between two `regional` partitions, a backup of them closed its cut in about 3 s.

## Names

A transaction that only reads a name with no partition is answered from the directory, like a get. One whose condition fails cannot be: another attempt at it may be on its way, and would apply once
somebody had created the partition. Only a record can stop that, and the name is that record. A marker that expires would make P26 depend on clocks.
So the partition is created, but as deleted: it retires with its result, and leaves only the tombstone that any deletion does.

## What a second reader found

A model that wrote none of this read it, and tried the first three on `31d240cc`.

| fault | what was done |
|---|---|
| A repeat with its parts in another order applied again, because the first part decided. Parts that come from a map have no fixed order. | Ties go by name. So a caller can no longer choose the decider by putting it first. |
| A pin or `create` was acknowledged for a partition that began as deleted, and went when it retired. | Its leader first logs `Establish`. Only refusing to retire would have hidden it from backups, and stalled `keyspace drop`. |
| Such a partition never retired if its write was refused, and `keyspace drop` waited for it for ever. | Its leader ticks after the result time. |
| A player's trade escaped the bound on IDs from the future, which was applied to its parts. | It is checked too. |
| A write to other keys can be logged between a part's hold and its commit, after the trade's answer. | The answer now [waits for the commits](#the-order-of-versions). |

## The order of versions

The client was answered at the decision. Its next write, to another key of a holder, could be logged before the commit. No read could tell, but a watcher or a backup had that write without the trade.

| option | verdict |
|---|---|
| A hold keeps every write out | The only one in which versions always agree with the trade's moment, and it needs no third commit. But a dark decider stops whole partitions elsewhere, against P37, and a busy holder takes one trade at a time. |
| Reserve the version when preparing | No third commit either. But a released hold leaves a gap, against P17 and P19, and watchers wait for a dark decider. And a part now comes before a write that its decision may depend on. It needs a new level. |
| Answer once the holders' leaders have proposed the commit | An election can lose that. So a new leader would have to hold all writes up until it had settled every hold. |
| Hide the decider's part until the holders have committed | A dark `local` holder then blocks a `regional` decider's keys and watchers. Several holders need a fourth commit, to hide theirs from each other. |
| **Answer once the holders have committed** | Each part gets its version between the call and the answer, like any write. No stored or sent form changes. |

Only the last was built. These are the mean times in ms of 1,000 calls in the simulator, where a plain write takes 1.3 ms and zones are 40 ms apart.

| | answered at the decision | after the commits |
|---|---|---|
| both partitions led by the coordinator | 2.6 | 3.9 |
| the decider in another zone | 42.7 | 44.1 |
| the holder in another zone | 42.8 | 84.3 |

So a swap takes three writes' time, and the target of 2.5 is given up for the order. Plain writes are unchanged.
Two commits would do if all parts prepared at once, and that were the decision. But every holder would then have to remember its commit until the others had theirs, and the decider's hold to claim the client's ID.
Those are new stored forms, and any dark part would block all the others.

A holder that goes dark after the decision now leaves the outcome unknown, and for good if that outlasts the result. A decision does not name the client's ID, only its time,
so below level 3 `Outcome` also waits for any other request of that millisecond in the decider.

**What is left.** Somebody who reads the decider before the answer, and then writes another key of a holder, can still get the earlier version. No design in which other keys go on can always get this right.
A holder that is cut off cannot tell a trade that was decided and read before a write from one that will be decided because of that write. It must give the write its version without knowing which.

The simulator's bank now checks versions against answers, and caught the old rule at its second seed.

## A keyspace that is dropped

A hold stayed for good if its coordinator died and its decider's keyspace was dropped, since the inquiry could create no partition for its fence. So did a decision, if one of its holders had committed and been dropped.

| option | verdict |
|---|---|
| Take `no_such_keyspace` for a fence | A keyspace of that name can be made again at once, and a late decision would commit in it. |
| Log something in the decider before holding anything | Its tombstone would then refuse the ID. But that is a fourth commit for every trade in such a keyspace. |
| **Put the fence in the name's directory tombstone** | Every later generation inherits it. It is a creation and its cancellation in one write, so generations need no new rule. |

That is done only after the catalog has been read afresh. A dropped holder, or a dropped match, simply has nothing left.

## A decider that is written off

One holder may have committed, and another is then released. The second cannot learn from the first, in which a commit leaves nothing that a release and a plain write would not.
Every holder could keep a copy of the decision, at the price of a fourth commit in each trade of three or more. That was not built, since the decider's own part is lost all the same.
Level 3 [builds it](bugs/holders-that-disagreed.md) after all.
