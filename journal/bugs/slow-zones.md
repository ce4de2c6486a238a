# Slow disks in one zone stopped the others

**Who found it.** A model that looked for hangs from outside. Drills on real hosts had shown the second part, with no cause.

**How it showed.** With syncs of 4 s in one zone of four, the others failed 106 of 108 `regional` writes and every creation. With syncs of 3 s everywhere, all nine nodes called themselves slow, and two of three partitions were not created in 100 s.

**Causes.**

- Slowness was judged only within a zone, so a zone that was slow as a whole stayed in every quorum.
- A response time was capped at 2 s for the zone's mean, but not for the comparison with that mean.
- No timeout knew what a sync takes. A candidate gave up before its Prepare had left, and outbid itself for ever. A write to the directory had 3 s, and a creation was cancelled after 10 s.

**Fix.** `cluster/slow_disks` judges each zone by the sync times that headers already carry, so no format changes. Partitions that span zones shun a slow one, as they do a full one.
Elections, declarations, creations and a node's own requests add those times to their timeouts, and the write that creates a partition has its caller's deadline.
An idle node whose last sync was late syncs an empty record, or it would report that sync for ever.

We did not have a slow zone's nodes step aside, as they do in a stall. Its `local` partitions would then refuse, where now they serve slowly.

**Tests.** `slow_disks` in the simulator. The first case now fails none of 935 writes and 608 creations, and the second creates all three partitions.

**Cost.** Other zones still wait for a slow one for its first 10 s or so, and until their data has been copied. A move of a `regional` partition to it is refused retryably. A node logs the slow zones, and `status --check` has since come to fail for them.

**Leads that were tried with the fix.** In the simulator, none of 300 creations in other zones failed under each of these: a zone frozen for 1.8 s in every 2, its disks stalled for 4 s in every 4.3, and one node of each zone that flapped, crashed or froze again and again.
