# A drained zone that was switched off stopped expiry

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of two zones was drained and stopped. After a restart the other served, and expired nothing.

**Cause.** The drained zone still counted among those whose clocks must agree.

**A fix that was undone.** Counting a zone only while it had an active node mended it. A model that tried to break that fix drained two zones
of five, and two fast zones then deleted a key an hour early.

**A second that was undone.** A node that had had no agreed time for 2 s passed over silent drained zones, if the rest were at least half of all zones and all agreed.
A model that read it saw that this half can be one zone, even of one node. In a story its clocks were a week ahead, and a key expired early.
That loses data, where the bug only keeps it for too long.

**Why the time spent off is a limit.** Zone A restarts, and hears nothing from B. Its clocks show a week more than its disks.
In one history A was off for a week, and P62 demands that a key with a day to live goes. In the other it was off for a second, and its clocks jumped, so the key must stay.
Its disks, clocks and messages are the same in both, so it does the same in both. Any fix therefore trusts A's clocks alone. P66 forbids that if A is one node, or fewer than half of the zones.
For exactly half, with several nodes, no promise forbids it, and keeping the key is our choice. An operator chooses otherwise by removing B.

**Tests.** `a_fast_zone_that_restarts_beside_a_drained_one_expires_no_key` in the simulator's `clocks` fails with the second fix.

**The check.** A second model checked the argument by reading, and accepted it in part. The pair holds if A's hosts have rebooted, so no node can count the time for which they were off.
It does not force A to expire *nothing*. Once A has run for a day by its monotonic clocks, the key is due in both histories. And if only the processes restarted, the hosts' uptime tells the two apart.
So only a part of the bug was impossible to mend.

**Since then.** `edgeward cluster accept-time` gives such a zone an agreed time, if most of its clocks agree with the operator's, and `status` asks for that. It covers the time spent off too.
`cluster vouch` does not do so unasked, since an operator who can reach a cut-off zone may well share its time service.

At first we weighed expiring by the time reached, and did not build it. A time to live that is set meanwhile is provisional, and counts as due at once, so it is first in every step of expiry.
A step at the time reached would make it final, and the key would end early by as long as the zone was off. To pass over such keys takes a second index in the stored state, or a sweep by the leader
with a command of its own. Either is a second mechanism of expiry, for a zone that already waits for an operator before it serves.

## The fix

A leader with no agreed time takes the usual step of expiry, by the time reached, and that step passes over provisional deadlines. It needs level 4.

- **The command** is `Lapse`, a tick with that time. Writes still carry the guess, which clients are shown, so no request waits for such a step.
- **The index** of a leaf was its earliest deadline, with zero for a provisional one. It is now the earliest final deadline and one bit, which a head stores in the leaf's count.
  A step thus loads only leaves that have work for it. A head from below level 4 does not say, so the first step loads each leaf that has a provisional deadline, once.
- **The time reached can be ahead.** A node that is down while all clocks are corrected keeps the wrong time on its disk, and its zone takes the latest of its disks' times.
  So a key also waits for most of the wall clocks that the leader hears. Its own alone would not do: the node that missed the correction is the likeliest to have a fast clock.
- **The directory is left out,** as it is after a jump. Its expiring keys are watchers' markers.

| option | why not |
|---|---|
| An agreed tick at the time reached | It makes provisional deadlines final, and those end early by as long as the zone was off. |
| A sweep by the leader, with conditional deletes | It reads every leaf again and again, and watchers see deletions and not expiries. |
| Counting from the last agreed time in the partition's own log | It trusts no disk and no clock. But a key of a day, in a partition that was idle for 23 hours, is 23 hours late, and each election begins the count again. |

None of the three was built.

## What is left

- Keys are late by the time spent off. If only the processes restarted, [their hosts now count it](a-restart-that-forgot-the-agreed-time.md).
- Keys wait for slow clocks. A zone whose disks are ahead of its clocks cannot tell which of the two is wrong.
- A disk that missed a correction still ended keys early among fast clocks. [That is mended](a-disk-that-missed-a-correction.md).

**Tests.** `lapses` in the store. In the simulator's `clocks`: the story that showed the bug, `a_zone_that_restarts_cut_off_expires_by_the_time_that_it_has_counted`,
and `a_disk_and_a_clock_that_are_ahead_expire_no_key`.
