# Planted bugs that the tests missed

## The problem

A reviewer planted 25 bugs in `882a4c8`, each of which removed one guard, and switched them on one at a time. Nine survived every
test that was run. A tenth, number 1, failed a test only by upsetting its set-up. We were about to rebuild the inside of `node`,
and a guard that no test notices is one that a rebuild can drop.

## Which test protects which guard

We planted each bug again, and saw its test fail. The numbers are the reviewer's.

| bug | the guard, and what happens without it | why the tests missed it | the test, and how it fails |
|---|---|---|---|
| 1 | A save waits until the log has synced the records that it includes. Otherwise a crash lets the log reuse those records' numbers, and the next replay skips the new votes. | The simulator could stall a whole disk, or only its saves, but never only its log. The damage also needs a second crash before the next save. | `saving::a_save_waits_until_its_records_are_in_the_log`: the engine holds a megabyte that the log lacks. |
| 4 | Only requests that arrived before the directory was asked are told that a partition is absent. Otherwise a read misses the first write. | The seeds took [about 1,000 tries](seeds-and-stale-reads.md). | `mistakes::joining_a_lookup_that_was_already_sent`: a stale read within each 100 seeds. |
| 12 | A checkpoint keeps how far each peer's disk was seen to come. Otherwise a node that cuts its log and restarts can no longer tell a peer that its disk was rolled back. | Seeds roll a disk back only if a peer has seen more of it since that peer last started, so the answer always came from memory. | `saving::a_rollback_is_found_by_peers_that_have_cut_their_logs_and_restarted`: the old disk serves. |
| 13 | A copy logs the pages that it reuses from the receiver's own state. Otherwise a crash leaves a state that names pages which are nowhere on the disk. | The story about reuse cut the power after the engine had saved those pages. | `saving::a_snapshot_survives_a_power_cut_although_it_reused_unsaved_pages`: a page is missing, and a good disk is set aside. |
| 14 | A write discards the result of a fetch of the same key that is under way. Otherwise the node reads an old head. | The unit test made that call itself, and a second guard hides the worst effect ([below](#number-14-is-one-of-two-guards)). | `saving::a_head_that_is_saved_while_the_old_one_is_being_read_is_not_lost`: the scrubber checks the old head's pages. |
| 16 | A read waits for a round of confirmation that is sent after it arrives. Otherwise a deposed leader answers it. | The seeds took [about 1,000 tries](seeds-and-stale-reads.md). | `mistakes::joining_a_round_that_was_already_sent`: a stale read within each 100 seeds. |
| 23 | Only a leader's floor in the directory [confirms a creation](confirmed-creations.md). Otherwise a leader acknowledges writes to a partition that can still be taken back. | A leader hears of its first floor only if it asked the directory while it had no quorum, and is elected before the answer comes. Its own confirmation must then be lost as well. | `creations::a_leader_does_not_take_its_first_floor_for_a_confirmation`: a write is acknowledged, and the name then starts empty elsewhere. |
| 24 | A stream checks its token again for each batch. Otherwise a revoked token goes on writing for as long as its stream stays open. | The test tried only a read, which is checked a second time when it is answered. | `access::a_revoked_token_cannot_write_on_its_open_stream`, in `crates/server/tests/frontend`: the write is applied. |

The tests named `saving::` and `creations::` are stories in `crates/sim/tests/sim`. Numbers 8, 9 and 10 remove syncs, and have
[an entry of their own](testing-syncs.md).

After the rebuild, we planted numbers 1, 8, 9, 10, 12, 13, 14, 23 and 24 again in `b644740`, and each named test still passed without its
bug and failed with it, for the reason given. `power_cut` notices number 9 only at the cut that follows `edgeward init`: when we let `init`
sync its directories and kept the bug in the running node, `power_cut` passed, and `sync_order` failed at write 14.

## Stories that do not depend on their seed

A rebuild changes what every seed means, so these stories drive the nodes from outside, wait for conditions, and assert that
they reached their situation. For that the simulator can now stall only the log, hold back the results of fetches, hold a frame until
the story releases it, and show what a disk holds. Random runs do not draw these faults.

We ran each of the five stories with 100 other seeds. Each passed 100 times without its bug, and failed 100 times with it, with the
message in the table. The first such trial was worth making: two stories failed without their bugs, 5 and 2 times in 100, because
a random put had shortened the partition to less than the size that they waited for.

## Number 14 is one of two guards

We expected number 14 to lose writes, and could not make it. Pages are named by their hash, so only a head or a row can be out of date. A head
is loaded only after an eviction, and a partition is not evicted while it waits for a fetch. That leaves the scrubber, which reads
the head of a partition that is in memory.

| removed | what the story sees |
|---|---|
| discarding the fetch (number 14) | the scrubber reads 3 KB of a partition of 1.1 MB |
| the rule against eviction | nothing |
| both | the replica loads the old head, loses a write, and differs from the others |

Either guard is enough for safety. A rebuild may drop the rule against eviction as far as this race goes, but not both.

## Number 17 is harmless

Number 17 leaves out `Replica::finish_replay`. That call drops the slots which a floor has made obsolete, in case a crash came between
the floor's record and the record of the drop. In a node, no crash can come between them:

1. A replica's floor rises only in `Acceptor::learn`, which writes both records in one call.
2. The node adds both to the same batch before it returns to its driver, and only the driver takes a batch.
3. The log keeps a batch [whole or not at all](torn-or-damaged.md).
4. A checkpoint covers the log up to a point between two such calls, so it never cuts between the two records. A save during a replay
   may fall between them, but it cuts nothing, and the next replay finds the second.
5. Slots that are accepted later carry a ballot that is at least the floor's, so they never call for a drop.

As a check, we made the call panic if it dropped anything. It never did in the 2,000 seeds that CI runs, which include torn appends.

We keep the call. `paxos` asks only that a prefix of its records survives a crash, and step 2 would stop being true if a node
ever limited the size of its batches.
