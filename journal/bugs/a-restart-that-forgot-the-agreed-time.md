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

## Two more forms

A tester found both on real nodes.

| how it showed | cause | fix | test |
|---|---|---|---|
| Slow clocks were mended while a zone was stopped. It started cut off, and a key with 50 s to live went after 2 s, when the links returned | It inherited a time 55 s behind its clocks, and set a final deadline by that | The time is inherited only within a second of the zone's clocks, either way | A row of `a_zone_that_restarts_alone_keeps…`. Another, which expected the old rule, now expects no agreed time |
| After two restarts within 20 s, new keys did not expire | A run's first note told the host that the time was not agreed, and its next came 20 s later | A note that is not agreed replaces none that is, and a first agreed time is noted at once | `a_zone_whose_processes_restart_alone…` restarts twice |

**Cost.** A zone that restarts cut off with clocks over a second ahead has no agreed time, as in `bf22d2d2`.

## A running zone that misses a step ahead

A zone that keeps running through a cut sets final deadlines by its agreed time. If the other zones' slow clocks are mended meanwhile, it takes that step when the links return, and those keys end early by up to a minute.

1. A zone is cut off, and all clocks are right.
2. It is cut off, all clocks are 45 s slow, and the others' are then mended.

Its clocks and messages are the same. In the first a new key must end on time (P62). To be safe in the second it would have to give every key a minute more, or have none end during a cut.
A zone whose own clocks were mended too could add just that step. But an entry has one time, by which it also ends other keys, so that needs a new form of command, and is not built.
