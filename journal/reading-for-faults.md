# Reading for faults

Seeds and fault tests draw from what their authors thought of. So somebody who wrote none of the code
read `paxos`, `node` and `storage` looking for what they leave out, and wrote a failing test for each
suspicion. The tests are in `crates/sim/tests/sim/review.rs`.

Nothing was found in the order of votes and syncs, in handoffs, or in the log's recovery. Five things
were found around them.

| what | why no test had seen it | now |
|---|---|---|
| A flood of large scans deposed leader after leader | Every limit counted requests, and a scan's request is tiny | Refused as overload |
| One keyspace could crash every leader of the directory, again at each start | It needs over 64 data members, and seeds draw 15 at most | Refused, and the directory asks for less |
| A deposed leader confirmed a pin, or an unpinning, that a later leader had undone | Histories do not hold pins | Confirmed by a quorum, like a read |
| A node that started with a clock an hour ahead made a partition refuse every request ID for that hour | It needs f_d = 0 and no healthy peer, and seeds give such a clock only where f_d > 0 | The clocks of peers that do not serve count too |
| A copy of a running node's folder can pass for current | Seeds spare the witness of an old disk | **Still so**; see below |

## Large answers

Eight clients each sent 400 scans of one partition with 10,000 keys of 90 bytes, to three real nodes
(a debug build, one run each, on a shared machine).

| | highest memory of a node | elections | all scans had ended after | scans answered |
|---|---|---|---|---|
| before | 1,777 MB | 9 or more: one node could not be asked | 8.1 s | 129 |
| after | 96 MB | 0 | 3.0 s | 218 |

The limit on unread replies came too late: a leader built all the answers of one round of confirmation
in one turn. We thought of making large reads wait rather than refusing them, but waiting partitions
would be woken in one fixed order, and the first could starve the rest. We also thought of judging a
read by its kind, but a get of a large value costs as much as a scan. So the partition's last answer
stands for its next, and partitions with small answers are never refused.

## The last second of a copy

Peers save the positions that they witness once a second. The story that shows the gap is short: copy a
follower's folder, commit a write, put the copy back, and cut everybody's power. No peer remembers that the
follower came further, so it serves.

Saving each sighting before a vote counts would put a second sync in every commit. Distrusting every
copied folder whose witnesses have restarted would throw away a whole zone's disks after a power cut
and a `chown`. We built neither, and [the guarantees](../docs/guarantees.md#what-is-not-promised) now
state the limit. A record that marks a clean stop would allow a third way: wait for an operator when a
copied folder has no such mark and its witnesses have restarted.
