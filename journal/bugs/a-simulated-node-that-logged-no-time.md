# A simulated node followed a jump, since it had never logged a time

**Who found it.** Seed 1208, in CI.

**How it showed.** A node started under clocks that were 194 s ahead, and followed them.

**Cause.** The simulator's driver. A server logs the time as soon as it has one. The simulator did so only as most clocks jumped, on the nodes that had a time at that moment.
The nodes had agreed on a time 3 s earlier. But this one was down at the jump, and the five that answered it had just restarted or lost their disks. None had a time on record, which is a founding, where clocks are followed.

**Fix.** In seeds whose faults can make most clocks jump, each run logs its first time. The check is unchanged, and other seeds and the stories keep their schedules.

**Test.** The two thousand seeds. The fix changes that seed's schedule, so the cause rests on its trace, in which every answer has no time.

**Cost.** None in the product.
