# Far moves in one wait

**Problem.** In `rush-hour` a move to another zone took 6.4 to 7.7 round trips at p99, against a target of 3.5. It had two causes.

- The leader sent the snapshot, waited a round trip R, and only then declared. Each vote then waited a round trip K for [its keepers](keepers.md#moves-to-another-zone). With R = 40 and K = 60 ms, even the quickest move missed.
- The tail belonged to partitions that had moved before. We guessed at stale hints.

## Overlapping the two waits

| option | verdict |
|---|---|
| List a position of the log that is yet to be written | On paper: a power cut then makes sound disks old |
| Hand off unlisted, and let the transferee wait | On paper: the keepers' word must still cross to it, and writes stall meanwhile |
| Declare at once, and let Paxos hand off when the transferee has caught up | On paper: the owner's other conditions, such as fences and undecided disks, would be checked too soon |
| **Declare at once, and hold the votes until the owner declares again** | Built |

The votes are synced and listed as before, and the handoff waits for all that it did. A held vote is only a slow one, so the proof does not change.
If the transferee, its run or the members differ at the second declaration, that is a new hop. Nothing new is sent or stored.

**The price is availability.** An intent blocks elections while its transferee and another of its group are out of reach, and this one is live before they have answered. So it is used only if:

- the request came from that zone, which is as recent a sign of life as an answer to a snapshot would be;
- the transferee has been heard from, and no member is down or slow;
- the state fits one piece of a snapshot;
- this leader has not tried before. A hop that fails ends the ballot and its snapshots, so a slow receiver could otherwise never be moved to.

The hop is given up after about a second, like any other. Follows keep the old order, since nobody waits for them.
A racing move can no longer overtake a far one during its snapshot. It waits, and then moves the partition again.

**What failed.** The first version took 700 ms. The snapshot now showed the learner an intent with itself in it, so it took the snapshot for a member's refill, and waited for the engine's flush of each second.

| model | states | planted, and caught |
|---|--:|---|
| the votes, the snapshot, three writes and an election, in any order | 86,963 | |
| another hop is declared over the early one | 8,146 | the votes serve that one |
| a voter's disk goes back while its vote is held, with an election | 1,781 | it votes unreported |

### Without it

We tried to end that price by going back to the old order, in the simulator. The new zone loses power at each of 13 moments of a move, 10 ms apart. The figure is the first moment from which the partition then refuses.

| | the leader lives | it dies 150 ms later |
|---|--:|--:|
| declared early, counted from the request in the new zone | 50 ms | 0 |
| declared after the snapshot, counted from the request at the leader, 20 ms later | 30 ms | 30 ms |

So the early order costs nothing unless the leader dies too, and then about one round trip more of each far move. From then on the partition needs the new zone in either order, as it is about to anyway.
The old order only shortens that window, and makes each far move a quarter slower, so it was not taken.

## The tail

The guess was wrong: the hints were right. A past member's tombstone is as new as what the registrars were told, or newer, and is marked as not fresh. It hid their fresh hint, at the asker and at a registrar that had been a member.
So did a learner's record. The request then went to the directory, which took up to 216 ms, to learn of the same zone.

A tombstone now counts as fresh if a fresh hint names its zone. With 18 nodes and 3,000 far moves a minute, look-ups in the directory fell from about 130 in 10 s to 3. That is one run of each.

## Results

| the simulator, R = K = 40 ms | before | after |
|---|--:|--:|
| from the request at the leader until the transferee leads | 103 ms | under 80 |
| a write through a past member | up to 123 ms | under 70 |

Five runs of `rush-hour` for 60 s, in a plain build on 32 cores, fell on a host that took 2 to 46% of the cores. **Only one is of use, and the run without these changes is not it.** So the first column is from earlier sittings.

| | `871cc16f` | the quiet run | target |
|---|--:|--:|--:|
| `far_move_p99_rtts` | 6.4 to 7.7 | 3.63 | < 3.5 |
| `far_move_write_p99_over_rtt_ms` | 61 | 24.6 | < 15 |
| `near_move_p99_ms` | 32 to 68 | 36.4 | < 50 |
| `local_write_p99_ms` | 58 to 73 | 22.9 | < 15 |

The runs with 12 and 21% stolen gave 6.75 and 6.62 round trips. With three zones and a light load, one run of 20 s gave 2.94 round trips, and 15.7 ms for the write.

## The limit

A far move takes R + max(R, K) on the wire, and four syncs in a row: a voter's, a keeper's, the transferee's and its follower's. In the quiet run, where R = 40 ms, and K is 50 or 60:

| ms | wire | p50 | p90 |
|---|--:|--:|--:|
| to the leader | 20 | 28 | 32 |
| the snapshot, and the listed votes | 50 to 60 | 68 | 75 |
| the handoff | 20 | 22 | 23 |
| the first commit, and the answer | 0 | 12 | 18 |
| all | 90 to 100 | 130 | 145 |

The target allows those zones 140 ms, so it leaves 40 for what is about three `local` writes. It can be met only while those are quick. A frame that is lost on one of the four long crossings costs another round trip, for about 0.4% of moves.
Only nearer keepers would shorten the wire, and they would then share the fate of the partition's own zones.

A write just after a move is a round trip and a `local` write, and its frames may wait 2 ms each way. So its figure cannot be under the p99 of `local` writes, and was 1.7 ms above it.
