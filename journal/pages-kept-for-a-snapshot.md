# A snapshot kept the old pages of every save

**How it showed.** A review read [the saving in steps](saves-that-do-not-fit.md). A replay with 4 MiB free, which had met one page of a snapshot, added 13 MB to a partition of 8 MB, and would do so in every start.
In the simulator a leader that was sending a snapshot of 1.1 MB held 6.6 MB of pages after five saves. Either can fill a disk, against P35 and P40.

**Cause.** No page was deleted while a snapshot was under way, or in a replay of a partition that had spare pages. That was old, but a partition with little room is now saved many times where it was saved once.
So the steps freed nothing, and could take more room than the one large save had.

**Test.** `little_room::known_issues` in the shard's scripts, which is expected to fail.

## The fix, which is yet to be made

A sender need keep only the pages that it has offered. A replay need keep only those that are spare already, since a receiver logs even the pages that it reuses. So, in `Snapshots::discard_pages`:

1. Keep all the removed pages only if a snapshot is arriving, the head is orphaned or the state is damaged.
2. Otherwise, if a snapshot is under way or this is a replay, make a removed page spare if some `Offer::pages` has it, leave it if it is spare already, and else delete it. Then return, with the spare pages untouched.

With that the test passes, and so does a story in which a leader is filled five times while it refills a wiped disk, and must hold under three times the state.
It changes what is saved, and so the course of some seeds. It waits for a run of the whole simulator on top of the other last fixes.
