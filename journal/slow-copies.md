# Copies on a slow budget

## The problem

Two of 100,000 [seeds](what-the-simulator-found.md) failed to recover in time. In each, a partition of
some megabytes was copied several times over at 1 MB/s. We had called them slow rather than stuck, but
their traces showed three kinds of waste that any large partition would meet.

| waste | why | now |
|---|---|---|
| A candidate got a sixth of its source's budget, while clients waited. | Each turn sent a piece to every receiver, also those of a ballot that had been outbid. | A fetch has a queue of its own, which goes first, in a storm too. A turn sends one piece. |
| 39 of 469 pieces repeated an earlier one of the same copy. | A receiver asks again after 700 ms. If that question crosses a piece, or itself comes late, it names pages that are not missing. | The sender ignores an older question, and pages that it has just sent. |
| A member that had just had a whole copy got another. | The receiver skipped only the pages of an unfinished copy, and not those of its own state. | It takes whatever pages it has from its own disk, a megabyte at a time. |

Pages from its own disk go through the log like the others. That costs a write, but the engine may not
have saved them yet, and a replay need not seal the same pages again. That is an argument, not a finding:
the story still passed when we took the logging out.

## Is it fixed, or has the schedule only moved?

Any change moves a seed's schedule, and both seeds passed at once. So we replayed each with the old
behaviour until its faults healed, and the new from there on.

| changes switched on at the healing | 91015430 | 91064463 |
|---|---|---|
| none | fails as before, at 121.2 s | fails as before, at 49.5 s |
| all | elects at 21 s, not 30; settles at 98 s | passes |
| all but the fetch's queue | passes | **fails** |
| all but the use of its own pages | settles at 104 s | passes |

Each change also has a story in `copies.rs` that fails without it:

| story | without the change | the story allows |
|---|---|---|
| refilling 1.1 MB, with a question that crosses a piece or comes twice | 1,367,388 bytes | 1,210,000 |
| a member that missed one write to 1.1 MB | 1,123,380 | 110,000 |
| copied before a candidate that fetches 1.1 MB can lead | 3,269,377 | 1,650,000, and it takes 1,103,291 |

## Waiting for the wrong copy

[A later seed](cold-reads.md#what-went-wrong) did not commit within 20 s, and then passed when the schedule moved. Nobody had kept its number,
and the first 200 seeds pass on the commit that followed. So we looked for its relatives: of seeds 10,000 to 110,000, the 8,162 that have a large
partition at 1 MB/s, ranked by their longest wait for a request that must succeed.

Three of the worst four had one cause. A member that had missed nearly everything ranked first, stood, and had to fetch. Rivals defer to
a candidate that fetches, and so did the very member that was sending it the copy. The pause grew with the partition: a story with 25 MB
missed the 20 s limit. Now the sender stands itself once a fetch has taken 2 s. It needs no copy, and commits do not wait for those that it owes.
Ranking by how much a member holds would save those 2 s too, but all must agree on the ranks, and nobody knows what the others hold.

With that change, seed 36570 no longer settled in time: one leader sent 13 copies, and an empty member took equal turns with six nodes that
a move was warming. Members now go first. That moved the seed's schedule, so we switched it on only after the healing: the seed
passes, and is whole at 62 s, where it had still not been at 98 s. In a story, a member of 3 MB is whole after 3.3 MB have been copied, not 11.4.

| longest wait, in seconds | before | after both |
|---|---|---|
| seeds 81750, 30995, 71016 | 10.9, 7.6, 6.4 | 4.2, 1.9, 1.4 |
| how many of the 8,162 wait over 5 s | 11 | 4 |
| the worst that is left, 23768 | 9.6 | 9.6 |

The last is a small partition whose leader is slow to send lost slots again. It involves no copy, and we did not trace it further.

Putting members first then made a story of [mending](mending-first.md) miss its limit: a departure took 168 to 188 s, not 140. The trace showed each offer of a large state being
charged for 256 KiB of pages that did not go with it, and a move that times out offers again. Offers are now charged for what they carry.

## What is left

The first seed still takes 88 s after its healing, because one leader sends eight copies of about 12 MB,
on one node's budget. Members that are whole could share that work, as pages check themselves. It is not built.
