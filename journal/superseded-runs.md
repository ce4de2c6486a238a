# A superseded run never counts again

## The problem

A is paused, and a copy of its volume starts on another host. The copy and B confirm a write while C is cut off, and stop. A thaws, and forms a majority with C.
On `871cc16f` every `local` partition then read the old value, and gave the lost write's version to another, in eight runs of eight on real nodes.

That is one failed disk, so it is within the fault model. C had reported to the copy, but `Runs::on_header` took an ended run back as soon as it spoke.
The model did not see it, because it forbade a thaw after the proposal, and called that a resumed machine. A resume leaves no live peer that knows better. Here C did.

## The rule

1. A neighbour ends all other runs of a node for good before it reports to one. It reads nothing more from them, and tells them to exit.
2. From level 4 it syncs that first, and passes it on with its votes, for leaders that never met the copy.
3. A report names the runs that it has ended. If one mate names a run that the other did not, the other must answer again, and is told of it.

The third was not in the plan. A run can freeze with only B's report. The copy takes C's and then B's, so that B ends the frozen run, and C has never heard of it.
It thaws and takes C's report, and then has both. In a group of five every reporter already answers again, so only the news was missing.

## Options

| option | verdict |
|---|---|
| Order runs by boot number, and store only the highest | Bounded, and needs no question. But a run on an old disk has a low number, and would have to begin again. Dropped on paper. It remains as the fallback below |
| Count only a run that this neighbour has reported to | A restart beside a dead mate could never serve. Dropped on paper |
| Have every group of three answer again | Simplest, but a mate that reported and died would hold up a start that it does not today. Dropped on paper |
| Report before the sync | Two mates that both lose power forget it, and the copy would have to take reports back. Dropped on paper |
| Far nodes log and wait too | Built first. It adds nothing, since only a neighbour shares a group, and it slowed every founding |
| Always ask which run is alive first | Built first. With one turn a second it cost each restart three turns, and seven partitions of 1,500 then lost a second disk. A run that starts after its rival has served now needs no question, and a second record of the same news had to go too. That story has no margin: with three other seeds it loses 13 to 33 partitions even at level 3 |

## Below level 4

Nothing new is stored or sent, so a neighbour keeps ended runs only in memory. But it has always logged watermarks. A run that serves at a lower boot than its disk was seen at is not read, and is sent that watermark again.
One that has had that neighbour's answer before exits. That outlasts the neighbour's restart, and at level 4 covers a run that has dropped out of the last 32.
Until `finalize` two things are left. A copy from before the frozen run's start can have no higher boot, so a neighbour that has restarted takes the frozen run back. And a leader in another zone that never met the copy counts it.

## What it costs

A report waits for one sync. So **a mate whose disk has stalled is silent** to a node that has rebooted, which waits for it. It used to report. A restart on the same host has its seal.
Two stories used a stalled mate that reports. They now run as they were at level 3, and with that wait at level 4.

A node's first run at first waited for no sync, since it supersedes nothing. [It does now](bugs/a-first-run-that-was-not-synced.md).

## Checks

| check | result |
|---|---|
| The model, with a thaw at any time | 773,515 states for a group of three with seals, 8,033 for five, and 24,090 for three zones. Each of the three parts has a planted mistake, and all are caught |
| The order that the known issues listed, in which the copy restarts beside a dead mate | 133,136 states. It fails only with the run taken back |
| Real nodes, in one zone and in three | 0 of 18 partitions lost the write. The thawed process exits with 1 |
| Seeds from 200,000,000 on | One in five thaws nodes, mostly in the worst order. 300 seeds had 79 thaws, and none failed |

The model takes a report as one step, and does not have the watermarks. The stories in `thaws.rs` run both levels.

## Wrong guesses

- That a mate which has yet to answer again can count as a gap like any other. The node then asked the whole cluster, and waited for a zone that was cut off.
- That two stories which failed had found something. Each reached its situation by the phase of a timer. One now holds frames back to reach it. The other counted snapshots from before there was a candidate, and now counts from the candidacy, with a tighter bound.

## The other exclusions

| where | what it leaves out | within the fault model? |
|---|---|---|
| `group.rs` | An operator vouches only for a disk that has never gone back | No: a wrong word |
| `group.rs` | A loss is excused if a vouched run on another host was hidden from the attesting mate | No: a listed limit |
| `group.rs` | The volume does not return to the host of a run that is still frozen | It cannot: that run holds the folder's lock and the ports |
| `group.rs` | One run freezes, and its copy has stopped when it thaws | Yes. The rule treats any two runs alike, but neither the model nor the simulator runs two at once |
| `group.rs` | With f_z = 1, no fault strikes before the proposal. Over three members, reports come in one step | Yes. The walks of `paxos` and the seeds draw both |
| `group.rs` | Each node has one keeper that never fails | `marks.rs` and `silent_keepers.rs` take that apart |
| `marks.rs` | A keeper that was relieved always counts as blank | Stricter than the code since [drains that are called off](bugs/a-drain-that-was-called-off.md), which only stories check |
| `sealed_zones.rs` | All reports are of one era | Yes. Only the walks draw several |
| Models of `paxos` | Most always lose some kinds of packet | Yes. `EDGEWARD_MODELS=whole` and the walks deliver them |
| Seeds | No disk fails beyond the tolerance while an old one has yet to catch up | No |
| Seeds | No fault begins until an old disk that a peer must expose has been exposed | Yes. It only lets the check demand the exposure. Disks that go back beside silent peers are drawn apart, with faults |
| Seeds | Lasting faults begin once all restarts have caught up | Yes, but only progress is excused: a rebooted node waits for a silent mate |
| Seeds | A volume changes its host only in a thaw, and never returns | Yes. The model and `seals.rs` have the return |
| Seeds | The operator vouches for old disks that can neither heal nor go | Only where the known issues say that one must |
| Seeds | Most zones' clocks are right. No memory is resumed | No: assumptions |
| Seeds | No node is added or removed | Yes. Only the tests of real nodes do that, and so only they met the added node that counted as a loss |
