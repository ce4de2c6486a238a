# Snapshots flooded their links, or stopped for minutes

**Found by** a tester of `bf22d2d2`, on real nodes, in three forms.

**Cause.** An offer that a client or an election waited for skipped the queue, with its first piece, and was repeated with that piece at every loss.
Enough of them overflowed the peer's queue, which was the next loss. A leader that had handed off could not tell that its offers had arrived, and repeated those too.
Each repeat was charged to whichever line the snapshot had last stood in, which had given it no turn, so that line owed up to half an hour.

**Fix.** Nothing leaves without a turn, and a turn names the line that pays for it. `Outgoing::send` is the one way out, and needs the turn.

- Awaited offers have an *express* allowance of 1 MiB a second for each receiver. Beyond it they wait in the granted line. Only a state of up to one piece brings its pages that way.
- A repeat brings only the head, unless the state is under 8 KiB. Most repeats are of offers that did arrive, and the others ask for their pages.
- An offer is over once its sender has stopped leading that ballot, or its candidate has begun to.
- A line owes at most 4 s, which is one piece at the least grant.

We did not put every offer under the grant, which would have been simpler. By reading, each move of a player would then cost a mark and its answer for each new member, and a receiver
with a jittery disk would take 16 moves a second from a sender. Nor did we let partitions ask the shard whether there is room: all the partitions of one wave would get the same answer.

| four cores, one run each. Before: the tester's runs | before | after |
|---|---|---|
| 1,000 moves at once of 1 MB | 19 to 53 GB sent, 57 to 119 elections, 528 to 547 MiB of memory | 0.93 GB, no election, 224 MiB |
| 25 moves a second, 20 to 30 s after three cuts of 0.1 s | 560 to 700 MB for 50, and a move takes 2 to 3 s | 50 MB, and 24 ms |
| 1,200 partitions go to a node that has restarted | about 190 stay short for minutes | all whole within 5 s |

**Cost.** 200 moves in a row of 30 KB each, which is twice the express allowance, took 13.3 to 15.6 ms at the median in six runs, against 11.1 to 13.9 in five of `09236fb0`.
A lost disk's 3,000 partitions were then whole after 2.5 to 3.3 s, against 2.0 to 2.9, with the same bytes sent. The runs took turns on a machine with a load of over 100,
and only the old build had link-time optimisation. So neither difference is known to be the change's. Moves beyond the allowance do wait for a later turn.

**What is left.** Slots that are sent again take from no allowance: each partition sends up to 1 MiB at each loss, until its next save leaves the hole to a snapshot.
We tried to make a flood of that, with a member cut off for 2 to 3 s behind links of 800 Mbit/s. It was sent 132 MB for the 100 that it lacked in 500 partitions, and 228 for 180 in 200 large ones,
within 2 s and with no election. So we left it.

**Tests.** The simulator's `snapshot_floods`, which count bytes, and the partition's `a_leader_that_has_been_outbid_repeats_no_offer`.
`an_offer_that_was_lost_waits_for_another_turn` now gives the pages a turn of their own, and still requires that they are charged.
