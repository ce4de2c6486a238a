# A drained zone that was switched off stopped expiry

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One of two zones was drained and stopped. After a restart the other served, and expired nothing.

**Cause.** The drained zone still counted among those whose clocks must agree.

**A fix that was undone.** Counting a zone only while it had an active node mended it. A model that tried to break that fix drained two zones
of five, and two fast zones then deleted a key an hour early.

**A second that was undone.** A node that had had no agreed time for 2 s passed over silent drained zones, if the rest were at least half of all zones and all agreed.
A model that read it saw that this half can be one zone, even of one node. In a story its clocks were a week ahead, and a key expired early.
That loses data, where the bug only keeps it for too long.

**Why it stays open.** Zone A restarts, and hears nothing from B. Its clocks show a week more than its disks.
In one history A was off for a week, and P62 demands that a key with a day to live goes. In the other it was off for a second, and its clocks jumped, so the key must stay.
Its disks, clocks and messages are the same in both, so it does the same in both. Any fix therefore trusts A's clocks alone. P66 forbids that if A is one node, or fewer than half of the zones.
For exactly half, with several nodes, no promise forbids it, and keeping the key is our choice. An operator chooses otherwise by removing B.

**Tests.** `a_fast_zone_that_restarts_beside_a_drained_one_expires_no_key` in the simulator's `clocks` fails with the second fix. The `open_bug_` story beside it shows the bug.

**The check.** A second model checked the argument by reading, and accepted it in part. The pair holds if A's hosts have rebooted, so no node can count the time for which they were off.
It does not force A to expire *nothing*. Once A has run for a day by its monotonic clocks, the key is due in both histories. And if only the processes restarted, the hosts' uptime tells the two apart.
Neither has been tried, so the bug is open and not impossible.

**Since then.** `edgeward cluster accept-time` gives such a zone an agreed time, if most of its clocks agree with the operator's, and `status` asks for that. It covers the time spent off too.
`cluster vouch` does not do so unasked, since an operator who can reach a cut-off zone may well share its time service.

We weighed expiring by the time reached, and did not build it. A time to live that is set meanwhile is provisional, and counts as due at once, so it is first in every step of expiry.
A step at the time reached would make it final, and the key would end early by as long as the zone was off. To pass over such keys takes a second index in the stored state, or a sweep by the leader
with a command of its own. Either is a second mechanism of expiry, for a zone that already waits for an operator before it serves.
