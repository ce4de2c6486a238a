# Finding damage that nobody reads

Pages check themselves when they are read, but a quiet partition may not be read for months, and by
then a second replica may have gone too. And a value that was spoiled in memory before it was saved
has a perfectly good hash. So nodes read their pages back, and replicas compare their contents.

## What is compared

`State::digest` is free, but sums up the commands applied, not what is held: a flipped bit in a value
leaves it alone. Page hashes cannot be compared either, because replicas seal at different slots and
cut their pages differently. So the checksum covers the digest and a scan of 256 keys, and the leader
goes through a partition one such stretch at a time. The test plants exactly that flipped bit, with
every checksum above it mended.

Replicas must be at one slot. Putting the question in the log would see to that, at the price of a
synced write on every idle partition. Instead the leader names the slot that it has applied, and each
follower answers as it gets there. Followers of a quiet partition are one commit behind for ever, so
the leader also begins a round of read confirmation, which carries the commit point and touches no disk.

## What is done about it

A node that is outvoted by most of *all* data members distrusts its whole disk, as for any other damage:
memory that spoiled one partition is not to be trusted with the rest. With no majority nothing is
dropped, and an alert fires. Since a find costs a node, scrubbing pauses while any partition on it is a
member short. That narrows, but does not close, the window in which two nodes find damage at once;
their remains are kept in either case.

A false find would throw a good disk away, so the simulator scrubs in two seeds of three, and fails a
run in which a good disk is distrusted. 1,500 fresh seeds passed.

## What it costs

Three nodes with 170,000 one-key replicas each, idle; CPU of one node, over 15 to 30 s. The machine was
heavily loaded, so runs with scrubbing off were made at the same time, where one is shown.

| | scrubbing | off |
|---|---|---|
| first version, 50 steps a second | 6.2 to 22% | 1.2 to 1.3% |
| no needless checkpoints, nothing left cached | 2.8 to 3.1% | |
| and 8 steps a second | 1.3 to 1.5% | 0.9 to 1.3% |
| and a checkpoint every 30 s after all | 1.5 to 1.6% | |

I had expected the reads to be the cost. But the node that used the most was not even scrubbing, only
answering. Hearing of its last commit made a follower load the state and apply it. That left the
partition dirty while the log was still, which is the cue for a checkpoint, and left it cached, which
keeps the sweep over all partitions running. Now a still log cues a checkpoint only if something was logged
since the last, and a follower evicts what a question made it load. The two were not measured apart. The
first went too far: spare pages are also freed with no record, and two simulated seeds found them left on
disk. Such changes now wait 30 s at most.

What remained was about 0.3 ms a step, so a step is now charged as 128 KiB, and reads that much if it
can. A pass over those replicas takes about eight hours by that arithmetic; no whole pass of that size
was run.
