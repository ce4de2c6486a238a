# Two waits of a restart that looked needless

A reading of the restart rule said that these could end with no new loss. Each went into the model of a group, which found a loss that today's rule prevents. So both waits stay.
The two rules are switches in `crates/cluster/tests/restart/group_rules.rs`, and a test of each keeps its loss.

## One process beside a dead mate and a dark zone

It has too few keepers, and only one mate to clear it. **The attempt** (`clears_by_seal`): a seal that has not lapsed, of a run that was current, clears it once a current mate attests that firsthand.

| bounds | today | with the attempt |
|---|---|---|
| Two faults of any kind; two members that each move and return; a vouched run elsewhere | safe | safe |
| One member moves three times, and another once | safe | loses a listed write. The run that was current must also be the one that caught up |
| One member moves and returns while the attesting mate is frozen | safe, in 938,855 states | loses a listed write |

In the last, A's volume runs on a second host, takes the report of a copy of C, and commits with B. A starts on its first host within the minute, and C thaws. C has seen A's sealed run and no other, and both are current by their own knowledge. Only A's keepers know better.
Waiting some seconds for the keepers would make that rarer, but the wait is for when they are silent.

## A mate whose disk has stalled

It reports only once it has synced which runs of the asker are superseded, so a node that has rebooted waits for it. **The attempt** (`reports_unsynced`): one mate may report before that sync.
We assumed the best for it: a crash loses nothing, as if the record were in the seal, and every report passes on which runs are superseded.

The argument was that a mate which loses power must hear the other, whose record is synced. But it can hear that one too early:

1. A freezes, and a copy of it starts. C reports to the copy, and loses power.
2. C starts, and has B's report. B has yet to meet the copy.
3. B reports to the copy, and the two commit a write.
4. A thaws, and reports to C. Those two are a majority without the write.

That is one failed disk. The copy would have to take C's report back when C restarts, and it need not hear of that. A true word for C gave a second loss.
