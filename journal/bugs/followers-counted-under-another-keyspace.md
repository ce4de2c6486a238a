# A silent node's followers were counted under another keyspace, and a new group missed writes

**Who found it.** The test of [a fix that was undone](a-group-that-waited-for-strangers.md#a-fix-that-was-undone), once in 13 runs. The fix that stayed had caused it, so no release has it.

**How it showed.** `keyspace alter --feed` succeeded while a silent node still led partitions of the keyspace. That node came back and confirmed writes, and the group got no record and no gap.

| real nodes | runs that lost writes |
|---|---|
| With the undone fix put back: a node that hears no peer | 1 of 48. In 5 the command ended too soon |
| Without it: a frozen node, one command at once | 0 of 18 |
| Without it: a frozen node that hears no peer until just after it thaws, and the command begun every 100 ms | 7 of 12 |

**Cause.** Idle followers with the same members and leader are one cohort, whatever their keyspaces. The census counts a cohort under the keyspace of its first partition, until their elections' timers take it apart.
So one status had `{"_system": 208}` for 200 partitions of `crowd` and 5 of `local`. The command took off all that was counted under other names, and saw nothing left to wait for.

**Fix.** It takes off only keyspaces with another f_d. Their groups have another size, so they share no cohort with its own. The system's partitions are never taken off, since their f_d varies.

| also weighed | why not |
|---|---|
| Count each partition of a cohort under its own keyspace | A visit to every orphan in the first census after a failure, which cohorts exist to avoid |
| Give followers' cohorts a keyspace | Exact, but it changes the census for every failure, and we had no time to measure that |
| Take nothing off | It brings back the wait of a keyspace with f_d = 2 for partitions that have lost two of three |

**Test.** `feeds::a_frozen_node_that_leads_much_of_another_keyspace…` is the table's last row, and passed 10 of 10 with the fix. `altering::tests` has the rule without the race.

**Cost.** Beside a silent node the command again waited for leaderless partitions of the system, and of keyspaces with the same f_d.
It has since stopped going by the census. [Each node looks at its replicas of that keyspace](a-write-that-a-later-election-kept.md#a-successor-that-died-in-its-first-round-trip), and the count for each keyspace is gone.

## A wrong guess

We first suspected the five seconds in which a replica between leaders is not counted. We froze a node amid 20 to 1,000 moves or creations in 30 runs, some with slow disks or links, and lost nothing.
A leader that hands off follows its transferee at once, so it counts as soon as that is down. By reading, the voters of a candidate that froze before it could say that it leads were still left out. [They count now](a-match-born-without-its-feed.md).
