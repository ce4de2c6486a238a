# A restart forgot the agreed time that its host had counted

**Who found it.** A tester of the operator's tools. [Three earlier fixes](a-drained-zone-stopped-expiry.md) left its script failing.

**How it showed.** One of two zones was drained and off. The other's processes restarted, and a new key with 2 s to live was still read after 45 s. So it was in any zone that restarted while cut off.

**Cause.** Only a running peer or most zones gave an agreed time, and new times to live wait for one. The host had counted on from the last run's, but that passed only for a time reached.

**Fix.** The host's note says whether its time was agreed. The next run takes that time, and is then as a process that was paused. It may have missed a correction, as that could. So it first gives its peers 1.5 s,
needs most of its zone's clocks within a minute of that time, and refrains if most zones or a later time reached deny it. It takes the counted time and not the clocks', so restarts add no steps up.

A tester then lost a key to that minute. A node that was stopped while fast clocks were mended inherited a time 55 s ahead, and its mates took it. So the inherited time may now be behind the clocks by a minute, and ahead of them only by a second.

**Not chosen.** To end a new time to live by the time reached. That jumps when a mate with a later disk returns, and one zone's clocks are no second witness.

**Tests.** `a_zone_that_restarts_alone_keeps_the_time_that_its_hosts_have_counted`, and `a_zone_whose_processes_restart_alone_expires_new_keys_unasked` with real nodes.
The test of `accept-time` now reboots its hosts, since it would no longer need that command. The simulator has no host's clock, so its restarts still lose the time.

**Cost.** None on a write's path. Nothing new is stored on a disk or sent.

**What is left.** If every host of that zone has rebooted, new times to live still wait for the links or for `accept-time`.
