# One promise for a cohort, and where a failover's time goes

**Problem.** A lost zone takes a second to recover, against a target of 500 ms. A [cohort's Prepare](cohorts.md) is only an encoding, so each member logs two records for each partition.

| option | verdict |
|---|---|
| a bare ballot floor for the node | Unsafe: it records no intent |
| one record, applied at each partition's first touch | Every reader, report and checkpoint would have to apply it first. Not built |
| one record for 256 partitions, applied at once; leading waits for the first touch | Built and modelled in `058b41a2`, without its golden bytes. It lost, and the next commit removed it |

## Runs

The city ran on 32 virtual cores, once for each cell, with probes that wrote to the nodes' disk. `zone-loss` was cut to 20 s with an outage of 8, and `node-loss` to 10 s.
**The host was busy:** its CPUs waited for 14 to 867 s in a run. Every `zone-loss` failed over 70,000 requests elsewhere, where [quiet runs](runs/peak-and-zone-loss-on-7a068ba9.md) fail 26 to 70. We did not find out whether the host, the probes or the short outage did that.

| recovery, ms | `11a66d9f` | with the promise |
|---|---|---|
| `zone-loss` p50, seeds 1 and 2 | 1,004, 1,147 | 1,057, 860 |
| p99 | 2,064, 2,097 | 12,321, 16,581 |
| `node-loss` p50 and p99 | 414, 573 | 367, 494 |

With the promise, the slowest writes reached a leader and waited for votes until the zone returned. The removal says that a tenth did, which holds for seed 2 only. We did not trace it.
The cohort's path omits `leave_holes_to_snapshots`, which is our first suspect.

It also failed three stories, and made the known issue of urgent repairs pass. We tried three causes on the stories of bystanders and of a candidate's fetch: that omission, the wait for the first touch,
and that its messages pass the backlog. None explained either.

## Where the time goes without it

- A survivor finds the zone down between 100 and 300 ms. Its turns then last 30 to 100 ms, and its thread waits for a core about as long as it runs.
- Those turns shrink the clients' window as far as 128. So the slowest hundredth of the recoveries spent 1,356 and 1,924 ms of about 2,100 in the SDK, and the first second's slow bystanders 301 ms of 391.
- Only a fifth of the writes were sent straight to their new leader. The lab takes 60 to 160 ms to start them.
- The census and tidying took 4 to 26% of a survivor's time in each of the next nine seconds.
- After a node's loss, the slowest writes spent 256 ms in the SDK, 176 in the election and 93 in replication and syncs.

## Two changes that only the simulator has run

These are from the story of bystanders, one run each. Neither change is in the code.

| | slowest bystander, ms | slowest recovery, ms |
|---|---|---|
| before | 420 | 1,628 |
| **a cohort forms once the leader's group has lost its majority**, and not all its nodes | 290 | 1,336 |
| that, and a window of at least 4,096 in the storm | 262 | 1,355 |
| that window, and a slow start from 2,176 | 329 | 1,426 |
| the majority, and **a quantum of 4 ms for 3 s after a zone goes dark** | 113 | 1,338 |

With that quantum for the whole outage, only 4,471 of 5,000 idle partitions elected in time. The last row still fails `a_zone_with_nothing_to_spare_fails_no_request_when_its_neighbour_returns`, with 8 refusals.

That story's refusals had [other causes](bugs/returning-zone.md#the-fifth-attempt). With those mended, each change gives this, in one simulated run with an outage of 3 s:

| | slowest bystander, ms | slowest recovery, ms |
|---|---|---|
| neither | 352 | 1,583 |
| the majority alone | 265 | 1,358 |
| the quantum alone | 145 | 1,611 |
| both | 113 | 1,338 |

With both, the six seeds of that story refuse nothing, and their slowest call takes 2,926 ms. They are still not in the code: open bugs came before any speed work, and the city has run neither.
