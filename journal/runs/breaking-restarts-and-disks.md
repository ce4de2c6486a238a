# A second reader of superseded runs, ties and adoptions

I am a model, and wrote none of these changes. I read the commits from `8c28a1d8` to `ea759c43`, and those of snapshots from `84344d00` to `72e276ec`.
The runs were on real nodes, once each, on a crowded machine. For thaws each host had its own network stack and `/dev/shm`, in one zone of three. Rolls had three zones.

## What broke

| what | how it showed | the fix |
|---|---|---|
| A new hang below level 4 | A node froze, an empty disk took its place and was stopped, and the node thawed. It stayed up and served nothing for the 33 s that I watched. On `871cc16f` it rejoined. | Its neighbours had ended the run, but only a later boot of the *same* disk made it exit. They now follow the true watermark with one that has a later boot. |
| A false yes from `disk adopt` | Of two commands at once on a stopped node, the second said that the files now count as the latest. | The first had removed its word on giving up, which is how a node says yes. The commands now take turns. |
| A sound disk is still taken for old | One `keyspace create` between a drain and its undrain made 10 of 10 partitions with f_d = 0 refuse. Without it none did. | None. The rule counts catalog versions, since no count of layouts is stored. It is no worse than before, and the known issues now say so. |

Options for the hang, dropped on paper:

- Tell the run of the newer disk, as `871cc16f` does. It would outbid that disk in the same run, which must never count again.
- Have a serving run exit when it must outbid. Late gossip about a mistaken start would then stop a sound node.
- Send only the raised watermark. A run that has had no answer from that neighbour would take its disk for old.

If the two are split over frames and overtake each other, a superseded run can still take its disk for old. That loses nothing.

The fix shifted seed 200000387, which then showed a wrong check: a trade with a part in a replaced edition was answered with the failed condition of a part that still serves.
That says nothing of the replaced one. The check now fails such an answer only if the condition is the replaced part's.

A process of `871cc16f` understands neither message. If it thaws among newer neighbours, it serves nothing until it is restarted.

## What held

| tried | result |
|---|---|
| A node and its copy both alive for 70 s, taking turns on the network or sharing it, each restarted when it exits, while their mates are cut and killed. Three runs at level 4, and one at level 3 | Of 4,858 confirmed increments none shared a value, and no read was stale. There were 41 exits. Each cluster became whole once one twin was stopped. |
| A thaw beside a mate that has restarted, and then a restart of the thawed volume under its own seal. With a copy from two boots earlier at levels 3 and 4, across `finalize`, and with `871cc16f` as the frozen process | It refused until the other mate returned, and the write was there. |
| `871cc16f`, up, two rolls, a new disk, back after SIGTERM, up, back after SIGKILL, up, `finalize`, two rolls | Whole after each node, with every write. |
| `559070fa`, a roll to `871cc16f`, a new disk, and then all nodes at once on this release | It started unaided. |
| From `559070fa` directly: the refusal, `disk tie` twice, back, up and `finalize`. `disk tie` on a running node and on three wrong paths | All as the manual says. |
| `disk adopt` of either release on a node of the other. A word of `871cc16f`, or of a killed command, for a stopped node | The first two were taken. The next start took neither of the others. |

I only read the failing disk's change. By reading, a run that learns a catalog and restarts before it is judged takes its layout for recent, however often that changed. A neighbour's watermark still shows a copy that ran meanwhile.
The safety drills were run by the author, just before the last two changes, and not by me.

## The changed tests

These verdicts are by reading.

| change | verdict |
|---|---|
| The old candidacy's story holds frames back | As strict. It still fails unless the candidacy reaches the members, and what follows is unchanged. The version before it could choose among 25 schedules. |
| Two stories with a stalled mate | As before at level 3. Level 4 expects the new wait, and the planted mistake is caught at both. |
| A candidate's fetch is counted from the candidacy, with 1.25 sizes for 1.5 | As strict about what goes before the fetch. Bytes before the candidacy are no longer bounded. |
| The model of thaws, and the failing disk's story | Stricter. Only a superseded run must restart before it counts as recovered. |
| The simulator drops a thawed process's answers to requests that were given up | Sound, since no client waits for them. |
| Tests and the audit adopt after the start. The probation's tests are gone | As strict for what still exists. |
| Every released disk was tied before it was opened | It would have hidden a tied disk that needs the step. **Now only a disk with no tie gets it.** |
| A zone that goes back under its seals expects only the disks that lost something to be old | As strict: the set is exact, and has at least two. |
| A fork's slots are traced with their own generation | Sound. They are still compared within that generation, and other replicas are judged as before. |
| Three expected failures of seeds were dropped | The 300 seeds no longer excuse one, which is stricter. But three open bugs have lost their only test, as their rows say. |
| `repair_s` counts groups in the lost zone | Weaker: a partition with no leader passed for repaired. **It counts again.** The old sum never came to rest under load, and nobody saw which half did not. The directory, and shortfalls elsewhere, are still left out. |
| Two stories of a slow receiver | **Not as strict, by design.** An urgent repair has 10 s for 19 MB, where it had 5, and a refill must send 5 MiB in 3 s, where it sent 11. Urgency no longer overrides the receiver. The first also gained an upper bound. |
| `0907741b`: groups of five have 20 s again, and only a partition that has just ended gets more time for leftovers | Stricter: both only remove excuses. It was too strict for a replica that appeared in the last seconds, and failed two sound seeds. |
| `be4d1400`: such a replica gets that time too | Sound, and still stricter than `871cc16f`. It applies only to a partition that never began, and the pages must still go. |
| `e76e353e`: a mate that restarted before it heard of a predecessor is asked to report again | Safe: it only adds a question, and the mate still counts only once it has answered again. It stops asking once the new run has reported. |
