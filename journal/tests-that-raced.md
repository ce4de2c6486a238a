# Tests with real nodes that raced

CI failed twice on tests that had just passed, once on three together. We suspected one cause, such as a stall of the disk, or clusters
that share addresses or seals. We found none: each failure was a race of its own.

## How they were found

The lane ran 21 times, mostly two at once on 12 cores of a busy machine, some with their data in memory. Eight runs were clean, among them the last two.
Those whose logs did not show the cause were then repeated, many at a time on few cores.

| test | failed | cause | at fault |
|---|--:|---|---|
| `lost_matches::names_that_ended…` | 4 | It waited for followers to apply a last commit, of which they need never hear | test |
| `answers::a_server_that_becomes_a_player…` | 2 | The same | test |
| `lost::what_was_moving…` | 3 | A former member dropped the last copy between `lost list` and `lost salvage` | product |
| `membership::a_new_node…` | 3 | A node that was slow for a moment gave its leaders to other sites | test |
| `scrub::sound_replicas_agree…` | 1 | Probably the same | test |
| `damaged::…` | 2 | A replica had saved, or had been sent, less than the test assumed | test |
| `issued::a_backup_brings_back…` | 1 | It waited for a passing value of a gauge | test |
| `refusals::a_node_that_has_not_heard…` | 1 | An operator's command asked one node once, for 5 s, whatever `--timeout` said | product |
| `forks::…` | 1 | [A leader that only read was never told that it had been forgotten](bugs/a-forked-directory.md) | product |

Reading found races that no run showed. A node is ready before it has met its peers, its status is a second old, and it obeys a signal or new
rules a little later. The tests' support now waits for each of those.

`a_trade_applies_whole_or_says_why_not` failed once more. It wanted the exit code 1 for a trade with a keyspace that does not exist. A client sends a second copy
if its node stalls for some 10 ms, and when one copy is refused the other is still in doubt, so the code is rightly 4. With nodes that were paused for 40 ms at a time, 6 of 150 such trades ended so.
That test and two like it now ask again after that very answer, and still demand the 1.
A second model checked that by reading, and accepted it. Each step must still end with its code and its text. These tests would no longer notice a client that only now and then doubts without cause.

Two tests of exit codes made a closed pipe with `exec 3> >(true); wait $!`. Bash 5.2 can reap that child first, and its `wait` then gives 255: 23 times in 48,000 on a busy machine, and once in CI.
They now close the reading end of a FIFO, which takes no child.

`unread_small_replies_are_bounded…` took a watch's progress mark for a step with no change, whenever it had run for 5 s. It now passes over marks, within the same time.

Two tests of the peers' transport failed at the lowest priority, on a core with three busy loops: `peers_dial_at_once…` and `frames_queued_while_dialling…`. The first met a dial's own deadline, which is there for slow peers.
A link whose dial fails drops its queue, which would explain the second. Both now stop the transport's clock while they wait, and still have a minute of real time. On that core all five runs then passed, where one of two had.

## Wrong turns

- We blamed the second row on the test's polling, which keeps the leader's state in memory. It failed again without the polling.
- We let the time for a new node's share begin anew after each slow spell. That loosened the test, and starved runs still took over 400 s. It has its fixed limit again, and runs alone.
  It still fails on a machine that keeps starving its nodes.
- The first fix for the forks also answered other reads, and had snapshots sent twice. We had run only the stories that seemed near it.

The C# lane's large values once found no reachable leader, while the audit and four other clusters shared the disk. [Syncs of 2.5 s or more do that](runs/drills-on-hosts.md#no-leader-on-very-slow-disks), in any SDK that we tried. The SDKs' and the console's lanes now run after the audit's.

That order, and keeping compilers from the test of a new node's share, took two faults out of those tests. Each now has its own in the simulator:
`slow_disks::a_large_first_write_is_answered_when_all_disks_are_slow`, and `placement::a_spare_node_takes_its_share…`. With repeated slow spells the spare node leads nothing, which is an expected failure.

## Snapshots that were taken in turn

`a_zone_that_has_gone_back_waits_for_its_keepers…` failed once on a crowded host. It copied three live disks one after another, so the last had seen later records of the first. That node rightly learned from its mate that it had gone back, and never waited for its keepers.
This test and three others now take their snapshots at one moment, which is the harder case. No assertion changed.

## Eased tests that were made strict again

A model that wrote none of these changes checked them by reading.

| change | verdict |
|---|---|
| `dbb9a6c3` | Stricter. Restores must be refused before they get `--accept-loss`, the simulator's stories vouch only for nodes that lack witnesses, and `old-candidacy` has no second look. `ls_leaves_out…` demands the exit code 1, but unlike at first it asks again after a 4 |
| `de7e8189` | As strict. One write of 90 s replaces a loop of 90 s, and the test that must pass is unchanged |
| `a0c94d25` | As strict. No assertion changed. The expected failure's second payer now has the gold that it needs to pay |
| `908949d4` | As strict. Each item must still be in one place, and a parcel that names the source keyspace now counts as lost |
| `454627da` | Stricter than before `dbb9a6c3`, when the audit's copies always had `--accept-loss`. They now add it only if changed partitions are the sole doubt, but do not check which are named. Those with loose transfers always have it, so a false doubt there goes unseen |
