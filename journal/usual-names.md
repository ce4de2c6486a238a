# The usual names

**Problem.** The glossary had 144 entries. Many were invented (vigil, jury, errand), and some misled anybody who knows
Raft: `Term` was not a term, and `Vote` was not a vote. Others had two meanings, such as copy, warm, life and parcel.

**Choice.** We took the words of etcd, TiKV and the papers, in commits that change nothing else. Older journal entries
and the reports in `docs/results` keep the words that they were written with, and this table translates them.

| old | new |
|---|---|
| copy (of a state, sent in place of slots) | snapshot |
| parcel (in a frame), beat | peer message, heartbeat |
| trial vote, `Poll`, `Vote`, `Trial`, to stand | pre-vote, `PreVote`, `PreVoteReply`, `PreVoteRound`, to campaign |
| jury, precedent | local pre-vote quorum, cohort pre-vote |
| vigil, claim | `Election`, `KnownLeader` |
| term, tenure | `Leading`, `Generation` |
| plan, heir, baton | `Reconfiguration`, transferee, `TransferReason` |
| to warm a member, `whole` (a slot) | to catch up a learner, `matched` |
| warmth, a warm state, to warm a state | residency, a resident state, to preload |
| fetch (from the disk), `Fetched` | `PageRead`, `PageReadResult` |
| job, asker | `PendingRequest`, `ReplyTo` |
| errand, chore | `DirectoryRequest`, `DirectoryTask` |
| charter, edition | `Descriptor`, catalog version |
| vacancy, farewell | directory tombstone, deletion notice |
| roster, enrolment | `Incarnations`, `IncarnationRecord` |
| sighting, life | `PeerWatermark`, run (named by its run ID) |
| slack, strained, verdict (on a peer) | timeout margin, overloaded, `Liveness` |
| pulse | keepalive |
| team, stray | copyset, off-copyset |
| `Turns`, `Urgency` | `FairQueue`, `Priority` |
| `Journal` (a node's), census | `WalBuffer`, `Stats` |
| `mind`, `tend_*`, `absorb` | `on_state_change`, `on_*_timer`, `drain_outbox` |
| `suffer` | `inject_disk_fault` in the server, `run_with_faults` in the simulator |
| `campaign` (of many seeds) | `run_seeds` |
| the figures `beats_per_s_per_node`, `copied_mb_per_s` | `heartbeats_per_s_per_node`, `snapshot_mb_per_s` |

A candidate still *fetches* a snapshot, a disk can still be a *copy*, and an item between two partitions is still in a *parcel*.

**How we know that nothing else changed.** `edgeward sim --seed N` gave the same fingerprint before and after for seeds 1 to 8,
and their transcripts were equal line by line once the names were translated.

**What is left.** The glossary has 75 entries, which define 80 words. Renaming removed only some of the others: the rest are
either usual words, or belong to one module or page that explains them. The code still uses three of its words in a second sense.
A peer *witnesses* a disk, a node *watches* its peers, and the lab calls a client a *driver*. *Overloaded* now describes both
a node that refuses a request and one that is often late.
