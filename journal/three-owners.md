# Three owners in place of one context

## The problem

`node` kept every limit on length, and was still one object. `Partition` had 244 methods in 19 files,
`Context` had 39 fields, and 236 functions took it mutably. A partition could edit the router's queue, the
node's counters and the failure detector, so no part could be built or tested alone.

## The options

1. **Narrow the context.** Each function would borrow only the fields that it uses. That is the smallest
   change, but a partition could still change anything that it was lent, and a second thread could share
   nothing.
2. **A write-only trait**, whose methods act on the shard at once. The order of effects would stay exactly
   as it was. But a partition reads the table of requests and the failure detector in the same calls in
   which it answers a request or watches a peer, so the borrows would conflict, and a test would need a
   mock.
3. **Effects as values.** A partition reads an immutable view, and appends to a list that the shard acts on
   afterwards. A test feeds an input and reads the list.

We built only the third. The first two fail the goal whatever they cost, so there was nothing to measure.

## What cannot be an effect

Three things are read back in the same call, and so are not deferred:

- **The partition's own log records and pages.** It needs a record's number at once, and it reads pages that
  it has just written. It gets a `Disk` that cannot name any other partition's.
- **Paxos's outbox**, which was a write-only queue already.
- **The time spent on large answers.** One call can answer thousands of scans, and the limit exists to stop
  it halfway. The call keeps its own sum, and asks the shard whether that sum is too much.

A new catalog was the awkward case. The root partition commits it, and the router must not go on with the
old one. So the shard stops routing until the node has handed the catalog to the cluster.

## How the cycle was broken

Eighteen files called each other, because the code of a role drained Paxos's outbox, and a notice in the
outbox could end the role. Now only `Role` acts on such notices. A leader that must step down returns a
`StepDown`, and its own calls assert that they cause no change of role, since each of those needs a vote first.

## How we know that nothing changed

The simulator's fingerprint folds in the time of every event and the bytes of every frame. One small commit
first put the old code's effects in the order that the new code would have. The split then gave the same
fingerprint as that commit on **2,040 of 2,040 seeds**.

That check is why the split landed as one commit, and not as three. A half-split tree would have needed an
adapter that was thrown away in the next step, and would have been checked no better.

## What failed, and wrong guesses

- We expected many small differences between the transcripts, and wrote a tool to diff them. The
  first run had none.
- The new order of frames broke one story, `the_directory_grows_through_faults`. It waited for a `Handoff`
  message, which the directory's growth never sends. It had passed because the random load moved other
  partitions, 1 to 58 times in its five seconds. On seed 10 the load now asked for four moves, all of a
  partition in the zone that was down. The story now asks for a move itself.
- We expected the code to get no longer. It grew from 13,900 to 18,500 lines, tests included. Functions that
  take what they need have longer signatures, every public item of a crate has a comment, and there are
  more imports.
- `schema` is a fourth crate, and `node` remains as a fifth, because frames and records belong to none of the
  three owners. Any count of the core's size must include both.
- A partition still has one timer, and not one for each purpose. Naming the timers changes when each part is
  looked at, so it could not be part of a change that had to alter nothing.

## Is it slower than before?

The goal was that `peak`, `node-loss` and `zone-loss` be no worse than on `882a4c8`. **That goal is missed.** Recovery from the loss of a zone
is faster, but a write costs about 3% more CPU, a node uses more memory, and steady latency was higher in most runs. No check found a violation in any of the 18 runs.
[A later entry](where-the-cpu-goes.md) traces the CPU and the memory.

We compared `882a4c8` ("before") with `b644740` ("after"). They are 97 commits apart, so the figures do not isolate the split. The two builds took turns, three
times, on an AMD EPYC with 32 virtual cores that did nothing else, on a host with other tenants. The nodes of both builds ran under the newer lab, SDK and scenarios:

```bash
# NODES is the release build under test, and edgeward is that of b644740.
edgeward lab run scenarios/peak.toml      --binary $NODES --duration 20s --seed $RANDOM --out out/peak      --data out/data
edgeward lab run scenarios/node-loss.toml --binary $NODES --duration 20s --seed $RANDOM --out out/node-loss --data /dev/shm/compare
edgeward lab run scenarios/zone-loss.toml --binary $NODES --duration 50s --seed $RANDOM --out out/zone-loss --data /dev/shm/compare
```

Only `peak` used the real disk. Each cell gives the three runs in order. Steal is the share of the cores' time that the hypervisor took in the steady part of a run.

| `peak` | before | after |
|---|---|---|
| seed | 6669, 17049, 13019 | 5604, 23486, 22187 |
| steal, % | 1.8, 0.6, 0.8 | 16.7, 11.6, 4.1 |
| local write p50, ms | 13.0, 12.2, 12.4 | 20.7, 17.3, 14.3 |
| local write p99, ms | 20.7, 20.2, 18.4 | 38.7, 35.1, 22.0 |
| local read p99, ms | 15.0, 14.0, 13.4 | 26.8, 21.9, 15.6 |
| CPU a write, µs | 369, 362, 362 | 350, 363, 383 |
| memory of a node, MB | 109, 99, 99 | 118, 124, 113 |
| failed requests | 0, 0, 0 | 0, 0, 0 |

| `node-loss` | before | after |
|---|---|---|
| seed | 25053, 30922, 32241 | 29086, 10910, 32658 |
| steal, % | 12.5, 1.1, 0.0 | 8.3, 4.3, 8.4 |
| local write p50, ms | 12.5, 10.2, 9.6 | 11.9, 11.1, 11.7 |
| local write p99, ms | 22.0, 14.2, 12.3 | 18.6, 17.0, 18.3 |
| local read p99, ms | 20.1, 12.7, 10.9 | 16.8, 15.2, 16.5 |
| CPU a write, µs | 365, 381, 372 | 383, 392, 387 |
| memory of a node, MB | 100, 94, 98 | 119, 110, 108 |
| leaders struck | 553, 556, 528 | 526, 539, 538 |
| recovery p99, ms | 272, 241, 242 | 258, 252, 264 |
| slowest recovery, ms | 281, 241, 242 | 260, 252, 264 |
| bystanders' p99, ms | 18.7, 14.0, 12.6 | 17.8, 16.8, 18.7 |
| failed requests | 0, 0, 0 | 0, 0, 0 |

| `zone-loss` | before | after |
|---|---|---|
| seed | 4596, 23744, 6726 | 18896, 23785, 1342 |
| steal, % | 0.8, 0.6, 0.3 | 0.2, 0.5, 0.1 |
| local write p50, ms | 10.5, 10.1, 10.2 | 10.5, 10.7, 10.1 |
| local write p99, ms | 15.4, 14.1, 13.6 | 15.7, 15.6, 14.5 |
| local read p99, ms | 13.9, 12.5, 12.1 | 14.1, 14.0, 12.9 |
| CPU a write, µs | 379, 380, 376 | 392, 398, 388 |
| memory of a node, MB | 175, 167, 170 | 182, 181, 176 |
| leaders struck (`struck_leaders_min`) | 2,174, 2,187, 2,129 | 2,303, 2,111, 2,144 |
| recovery p99, ms | 1,270, 1,114, 1,028 | 938, 901, 938 |
| slowest recovery, ms | 1,442, 1,163, 1,311 | 1,491, 1,122, 1,122 |
| other zones' clients, p99 over the round trip, ms | 1,876, 1,778, 1,778 | 1,581, 1,540, 1,532 |
| bystanders' p99, ms | 52.7, 67.1, 36.9 | 119, 25.3, 24.6 |
| repair, s | 25.4, 25.3, 25.3 | 25.4, 25.2, 25.3 |
| failed requests | 321, 351, 397 | 305, 606, 310 |
| those of clients outside the lost zone | 17, 34, 23 | 26, 269, 30 |
| failed moves | 0, 1, 1 | 2, 5, 2 |

- **`peak` was slower in every run, and we cannot say how much of that is the code.** The hypervisor took more from each run of the newer build than from
  any run of the older one, and latency rose with it. That may be chance. It may also be that the newer build provokes steal, for example by sleeping and waking more often. We did not test that.
- **`node-loss` recovers in about the same time.** The median p99 is 258 ms against 242, which is inside the older build's range. Its latencies also follow the steal.
- **The steady part of `zone-loss` is the fairest comparison,** because steal was under 1% for both builds. There the median write p50 is 3% higher, the p99 is 10% higher, and CPU is 3% higher.
  The ranges for CPU do not overlap, here or in `node-loss`. A node's median memory is 6% to 19% larger, depending on the scenario.
- **Recovery from the loss of a zone is 16% faster at p99,** and the ranges do not overlap. But one run of the newer build had a bystanders' p99 of 119 ms, another failed 269 requests
  of clients outside the lost zone, and more moves failed in each. We did not keep those runs' errors, and do not know the causes.
