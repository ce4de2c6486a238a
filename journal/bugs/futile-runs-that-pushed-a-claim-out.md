# Futile runs pushed a seal's claim out

**Who found it.** A tester of disks.

**How it showed.** A node opened a full disk again and again. After 16 openings it had room again, but a mate had died, and the zone refused until an operator vouched. Six minutes of a full disk are enough.

**Cause.** A seal named its last 16 runs, and a mate its last 16 sightings. Each futile run asks its mates before its first append fails, so both lists lost the run that had caught up.

**Fix.** A line keeps its best claim, and the last 256 runs after that. Once those are over 16, the node names them with each question, and a mate drops the oldest of their sightings.
Only sightings that come directly before the asker's own are dropped. Any line that has the asker has those runs too, and to any other the asker is a stranger, so no stranger is hidden.

| also weighed | why not |
|---|---|
| Longer lists | They only put it off, and each report would carry them |
| One ID for a whole line | An image of a host's memory would make two lines with one ID |
| No frame before a run's first sync | It slows every start, and does nothing for a crash loop behind a cut link |

**Tests.** `futile_runs_neither_push_a_claim_out_nor_hide_a_stranger`, in `neighbours/seal.rs`, and the simulator's `seals::so_it_outlasts_many_futile_runs…`.

**Cost.** A message of up to 1.3 kB, which needs level 5. Before that a mate remembers 32 runs.

**What is left.** A mate that saw one futile run, and then none of the next 256, takes it for a stranger. The node then waits as after a reboot.
