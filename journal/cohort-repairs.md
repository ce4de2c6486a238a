# A census by cohort, and repairs that copy last

## The problem

Three costs followed the number of partitions, or their bytes, where a failure should cost by the group.

- Every change of a peer, every recount and every tidying visited all of a node's partitions. With a million, that was over 20% of the profile with no fault at all.
- A repair copied first and changed the members afterwards, or after a second of waiting. So 256 repairs at a time waited for snapshots, and the rest had no quorum to spare meanwhile.
- Snapshots kept to 24 MiB/s, with 8 KiB charged for each. That made 67 s of a wiped disk of 2.5 GB, and allowed 3,000 partitions a second however small they were.

## The index

Partitions at rest are indexed by configuration and leader, and a leader's by keyspace too. A census visits one of each cohort, counts it for all, and visits the others only if that one must act.

We first meant each partition to say when it had changed. A promise, a doubt, a pin and an eviction all change one with no notice, and a missed case would be a partition that never elects.
So every call sets one flag, and a census files the flagged ones again. Its cost follows the partitions in use.

## The members change first

If the survivors are a quorum of the new members, the leader declares at once. No rule of the protocol changed: a rescue has always done that.

One story of starvation then lost 21 partitions of 1,500. The empty newcomer campaigned, had to fetch the state, and was outbid 4 s later. The survivors now campaign first, and it loses none.
With turns 11% and 15% slower than the story's it still loses 3 and 2: for any pace of lost disks there is a machine too slow.

## The stream

A mark follows each turn's snapshots through the sender's sync, the link, the receiver's thread and its sync. The window grows while marks return within 20 ms and a round trip.
The former limit stays as the rate that is assured, so a lost mark needs no timer and no load can stop a refill. Moves and routine snapshots stay under it, since nothing is at risk while they wait.

## Results

Three nodes and their client shared three cores of a very busy machine, with the disks in memory. Each figure is one run, and only a hint.

| | before | after | target |
|---|---|---|---|
| a wiped disk of 60,000 small partitions, dev build, s | 14.6 | 13.2 | |
| other writes' p99 meanwhile, ms | 346 | 276 | < 30: **missed** |
| a wiped disk of 1.2 GB with 1 GiB of memory, release build, MB/s | at most 50 | 46 | ≥ 300: **missed** |
| one of 0.8 GB with 4 GiB | at most 50 | 57 | |

**So only the simulator shows the stream's gain:** over twice the assured rate. On those cores other writes' p99 was over 80 ms, at which the window is meant to stay shut.
The receiver also used two thirds of a core for 55 MB/s, so 300 needs a core for each of its threads. Our first version held marks back at a quarter of the present backlog of saves, which by our reading every flush of the engine reaches.

`dense` missed its targets on the same cores. A killed node took 31 s to load, and a cleanly stopped one 12 s, and then 24 s more before it served. Of the first 10 s of loading, a third was
the rows, and the rest checking tables, the log and the parity. After the wipe most requests failed until the run ended. Resends then took 28% of a survivor's CPU, and censuses over 20%, nearly all in vain.
So a leader that waits only for dead members is now set aside, and a long census is followed by a rest. We have not run `dense` since.

A later run with 200,000 partitions had a fifth of a core for each node, so only its counts say anything.
The leaders sent the new disk about 300,000 hints, as a registrar that was no member. They now send none, since it hears of each repair anyway.
When the killed node came back, all that it had led held pre-votes at once, one by one, and its reports took 22 s behind those, against 3 s in calm.

## Why a repair's messages are not sent in bulk

We meant to give a cohort one Declare and one Collect, each with one record, and did not build that. In a survivor's profile during a repair, all encoding, decoding and logging took 7%,
and Paxos's handlers 3%. A bulk form that is applied to each partition could save only a part of those. The saver took 24%, the directory's writes about 10%, and timers 6%.
A real gain needs idle partitions that are not touched at all: no leader, timer, save or entry in the directory until they are used.
