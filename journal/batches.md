# Steady replication in batches

## The problem

A put took five messages and seven visits to a partition. Three saturated one-core nodes with 10,000 partitions and logs in memory spent 32 to 35 µs on it.
With 100 partitions they spent 14, without being saturated. So over half is waiting for memory.

| share of those nodes' samples | % |
|---|---|
| the log's, the saver's and the compactor's threads | 17 |
| prefetch instructions, which stall | 12 |
| `memmove` | 7 |
| the allocator | 6 |
| finding a partition by its ID | 4 |
| an empty list of controls that kept its allocation | 2.6 |
| a follower's own copy of its configuration | 1.8 |

Every figure here is from a virtual machine with a load average of 100 to 300, where one build varies by a third. `write_cost`, an example of `node`, times the cores of
three nodes with no socket or disk, and builds were run side by side.

## The design

A leader encodes each steady Accept once, into the batch of all partitions with the same followers. A follower answers with one vote, which lists the entries that it leaves out.
The votes wait until they are a quorum, and the rest until the last has come. So the leader fetches a partition once or twice for them, where it did three times, or six if regional.

| `write_cost`, µs a put | before | in batches |
|---|---|---|
| 10,000 partitions | 21.4, 27.1, 24.3 | 17.6, 19.8, 16.1 |

**Real nodes did not show that gain, and the target of 15 µs is missed.** Three one-core nodes with logs in memory, offered 150,000 puts a second, took 26.3, 26.4 and 29.0 µs before,
and 27.3, 27.7 and 25.5 after, in turns. The later build also had other changes, credit by destination among them, and the load's two cores were nearly full. We did not trace it.

**The vote is exact by construction.** The follower gives each entry to its usual acceptor, and the vote stands for it only if the usual `Accepted` can be taken back out of the outbox. Anything
else travels alone. A property test compares two followers, one sent batches, through refusals, abstentions, drops, holes and damage, and catches a vote that leaves nothing out.
The models get their steady Accepts out of real batches, but cast their votes singly.

An Accept is steady once its ballot is the floor and the member has answered in it. Introductions, resends and learners' Accepts travel alone.

[A later profile](cheaper-writes.md) came to the same result for these.

| not built | why |
|---|---|
| The batch's bytes as the log record | By the profile, encoding records is about 2%. With a record for each entry, what is refused never reaches the log, and the disk's format stays. |
| Values as offsets into the batch | One slot of a quiet partition would hold 64 KiB, outside the memory budget. We put the gain at 5%. |
| A dense table of ballots and slots | A follower must still put the slot in its partition's log, so it pays only together with the two above. |
| Huge pages, or larger caches in the allocator | Tried by its settings: 19.0, 17.8, 21.4 and 19.4, 23.1, 20.0 µs, against 19.1, 17.4, 21.4. |

## What we got wrong

- **Timing every batch.** It would have replaced `shard/lag`, which times one Accept at a time. Overload stories then failed, one with 2,399 refusals. They passed once the
  sampling was back and the simulator charged for a batch by its entries. We did not try the two apart.
- **Forgetting a batch after 5 s.** On a link of 10 Mbit/s its vote came later, counted as lost, and had megabytes sent twice.

## Two small steps after it

Six runs of `write_cost` each, in µs. Neither step stands out from the noise.

| build | least | median | most | kept? |
|---|---|---|---|---|
| before batches, and before other work of the same day | 15.4 | 19.7 | 27.4 | |
| with batches | 12.8 | 14.4 | 15.7 | |
| and an empty list of controls freed | 13.6 | 14.3 | 18.5 | yes, by the profile |
| and configurations shared at each checkpoint | 11.4 | 14.2 | 19.0 | no |

## Two floods that the changed seeds showed

Neither trace had a batch in its loop.

- Each loss on a link repeated all its forwards: about 400 of them, twice a tick. A forward that has been repeated four times now waits longer each time, up to five ticks.
- Over 4,000 reads came in as many turns within one round trip, and each began a round of confirmation. At most 256 rounds are now under way.
