# Hearsay about a leader that had finished

## The problem

A two-minute `chaos` (seed 2057115462, `4984cc1`) ended with one partition of 2,000 still unavailable, 130 s after the last fault.
No answer was wrong. 30,000 simulated seeds of the same code had found nothing.

We ran the seed twice more, and froze the lab when one of those runs failed to wind down, so that the nodes could be asked. Four
partitions had no leader, and all looked alike: two of three members up, both with data, and one of them a floor behind.

1. A member is down while its partition moves from one node to another, and the old leader leaves the group.
2. The new leader's disk is wiped, and the member comes back. It still hears the old leader's *node*, so it believes in it.
3. The third member asks for a trial vote. The answer vouches for the old leader, and such hearsay overrules a trial until the one
   it is about has spoken. But that one is no member, and is never asked.

Followers do check their beliefs, at 32 partitions every 15 s. That mended it in the simulator, where there are five partitions,
before any check ran out of patience. With 2,000 it takes up to a quarter of an hour, and all that time nobody replaces the lost disk.
So this may also have cost some of the partitions in [the first hour of chaos](an-hour-of-chaos.md).

## The fix

Hearsay about a ballot below the asker's floor is ignored. Any other leader has a live intent, and so is asked.

Having the voter take the floor from the question would also do, but a trial would then write to disks, and it is meant to be free.

## What we got wrong

A slow safety net hides the bugs that it catches. The simulator's small clusters make every such net quick.

Our first story killed the member, and passed without the fix. We take it that the first check after a restart mended it. Cutting
the member off instead fails without the fix, with the same exchange over and over.
