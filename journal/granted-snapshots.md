# The receiver grants all snapshots, and a refill is written once

## The problem

When a zone went dark at peak, other zones failed up to hundreds of thousands of requests. The elections were over in 2 s. Then about 70,000 snapshots, 2 GB in all,
counted as urgent, ignored [their receivers' pace](paced-snapshots.md), and went through the log that clients' writes share. Syncs took up to 4.8 s.
A node started no request while 2 MiB waited for its log, but took snapshots until 64 MiB did. So only clients gave way.

## What we do

1. **The receiver grants every queued snapshot.** Each 50 ms it scales its grant by the ratio of its usual wait for a sync, plus a quarter and 2 ms, to the wait that it measured.
   Its senders share a floor of 2 MiB/s, which each of them used to have. Urgency only orders a sender's line. Pages in the log keep no request from starting.
2. **From level 4 a refill's pages go only to the engine,** and the log takes their names. The partition's row is then saved with those pages as spare, one flush a second makes
   all that durable, and only then does Paxos see the snapshot. Without the row, a replay could delete a page that the old state had had too.
   A small snapshot for a learner or a candidate still takes the log, since a handoff would otherwise wait up to a second.

The grant travels in the header's old field, and the marks are the old ones, so a mixed cluster needs no second mechanism. That has a price: **senders get equal shares,
so urgency orders nothing between them.** A small snapshot that a client or an election waits for leaves at once, as before, and is not charged.

## Each step alone

The small city has 12 nodes on eight cores, 10,000 partitions, 8,000 writes a second, and disks limited to 20 MB/s each. One run each, on a busy machine:

| | failed elsewhere | bystanders' worst p99, ms |
|---|--:|--:|
| `871cc16f` | 10,215 | infinite |
| the grant | 0 | 1,319 |
| and pages written once | 0 | 598 |

The full city ran on 32 cores, once for each row, with the return, and with seed 770663818 unless it says otherwise. Every history passed. Before these changes that seed failed 47,161 requests
in the first 21 s. "Stolen" is the time for which the machine's cores waited for its host's. A run uses about 3,600 s. Latencies are p99s in ms.

| code | scenario, disks | stolen, s | failed elsewhere | healthy | bystanders from 2 s | recovery |
|---|---|--:|--:|--:|--:|--:|
| the grant | `zone-loss`, shared | 45 | 0 | 25 | 1,630 | 1,466 |
| and pages written once | `zone-loss`, shared | 4 | 0 | 26 | 211 | 1,008 |
| the same | `zone-loss`, in memory | 4 | **131** | 14 | 153 | 1,081 |
| the same | `zone-loss`, in memory | 5 | **131** | 12 | 52 | 864 |
| and a sender's own grant | `zone-loss`, in memory | 49 | **131** | 15 | 49 | 1,139 |
| the same | `zone-loss`, shared | 39 | 0 | 129 | 901 | 1,270 |
| the same | `zone-cut`, shared | 87 | **56,978** | 48 | infinite | 1,049 |
| that, and a quarter as many handoffs at once | `zone-loss`, in memory | 11 | 0 | 12 | 37 | 1,090 |
| **as merged** | `zone-loss`, in memory | 32 | 0 | 15 | 96 | 1,139 |
| the same, seed 3322709246 | `zone-loss`, shared | 12 | 0 | 28 | 905 | 1,044 |
| the same, seed 4142174523 | `zone-cut`, shared | 41 | 0 | 29 | 1,540 | 1,130 |

Five more runs fell on a host that stole 1,304 to 2,918 s of each, a third to a half of their CPU. They failed 146,248 to 3,105,642 requests, and two were failing before the fault.
They had one more change, below, so they do not measure that either.

## What is left

- **The hot partition's thread.** In the `zone-cut` that failed, 56,709 of the failures were for the one partition that takes 5,000 writes a second. Copying was down to 10 to 26 MB/s
  for the whole city, yet syncs took up to 841 ms. We do not know whether the host's disk or the flushes caused that.
- **The 131** were all for one quiet `local` partition of the busiest zone, from the loss until the return. It failed in three of the eight usable `zone-loss` runs of that seed. We guessed that visitors had drawn it into the dark zone, but it did not fail in the run that would have shown that. It is not traced.
- **Bystanders miss twice the healthy p99** in every run. A quarter as many handoffs gave the best figure, in one run. The outage has over 40,000 handoffs.
- **The repair** took 43 s in memory and 56 s on the shared disk, and did not end within the 65 s of that `zone-cut`. Leaderless replicas were not counted in those three runs.

## What failed

- **A grant for the sender's own output,** by the same rule, gained nothing that we could measure: 49 ms against 52. We dropped it.
- **Beginning no handoff while an election's new members wait for their snapshots** should spare the busiest threads their planning every 40 ms. It passes the simulator's stories,
  but ran only on the starved host, so it was [merged only later](idle-partitions.md).
- **A busy partition never caught up** on a receiver whose syncs had become slow, since it took writes faster than the floor. A snapshot that follows one which came too late
  now counts for a quarter as much, each time. It stands in for Accepts, which need no grant.
- **Holding refills for 250 ms after any backlog** slowed a wiped disk's refill. They now wait only for a lost zone's elections.
- **The gauge of all partitions that are short of replicas** stayed at 3 to 35 under load, so it timed no repair. One for partitions with a group in a dark zone does.

## Checks

The simulator catches a receiver that installs a snapshot before its flush. Loads with independent checks broke no rule in 94,000 calls, with power cuts, wiped disks, and nodes of `871cc16f` mixed in.
`chaos` on one core, for 240 s, lost no partition on either version with seeds 7005 and 91001. With 576050248, `871cc16f` left 0, 2 and 3 unavailable, and this code 0, 2 and at least 4.
That last run was stopped while it checked its history. So few runs cannot show that it loses no more.
