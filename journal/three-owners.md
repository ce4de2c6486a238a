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
