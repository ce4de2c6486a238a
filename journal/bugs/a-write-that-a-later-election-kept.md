# A later election kept a deposed leader's write, and a new group never got it

**Who found it.** A reader of [the last fix](a-feed-that-a-thawed-leader-missed.md). The simulator then showed it.

**How it showed.** A leader was cut off with four writes in its own log. Its successor served, a feed's group began, and the successor died. The next election committed three of those writes, and the group had no record and no gap.
On real nodes, two tries did not show it.

**Cause.** A candidate proposes again whatever any voter has accepted. Those entries were made before the feed, so they had no terms. [A pin was once erased](erased-pin.md) in the same way.

**Fix.** A floor has the last slot that its leader inherited, and no lower ballot can commit a later one. So a candidate leaves such a slot empty, if its best report is from below the floor.
That is as safe as filling a gap: a value that was committed in the floor's ballot or later has a report from there. The restart rule already takes such entries to be of no use. Nothing that is stored or sent changes.

| also weighed | why not |
|---|---|
| A new leader writes the terms at once | It may have been elected before the group began, so every partition would need a write for each new group |
| A gap after each election that inherits an entry with no terms | Most such entries were committed long before, and a follower has only not heard |
| Leave the slots out, in place of emptying them | A leader's own log would then reach beyond what it has proposed |

**Test.** `pins::an_old_leaders_write_does_not_slip_past_a_group_that_began_after_it`. The protocol's models check the rule at every step.

**Cost.** None. A write that a deposed leader timed out on now never applies, once a successor has raised its floor.

## A successor that died in its first round trip

By reading, any candidate kept such an entry if the successor died before its floor had reached a voter, and `keyspace alter` had seen it lead just then. The simulator showed it, with the floor's messages delayed.

The command went by a count of leaderless replicas. It now asks each node itself, which looks at its replicas of that keyspace until each has been *settled*: led by a node that answers, in an election whose floor it has.

**Test.** `new_groups::its_old_writes_stay_out_although_its_successor_dies_as_the_group_begins`. We have not seen it fail without the fix.

**Cost.** Each node reads its table of partitions once for each new group.

**What is left.** A candidate of `bf22d2d2` still keeps such an entry, and such a node can only be asked for its count.
