# A stalled restore overwrote a later keyspace of the same name

**Overturned** by [two kinds of restore](../two-kinds-of-restore.md), which replaced this fix and ended what it left.

**Found by** the model that mended drops, by reading.

**How it showed.** A restore was paused. Its keyspace was dropped, made again and written to. The restore then went on in the new one.

**Cause.** Only a restore's mark depended on its keyspace's birth. No node checked that.

**Fix.** Each part names the birth, and a node that knows of a later one refuses it. This needs level 3. A node that has missed both the drop and the creation, or stalls with a part in hand, still passes it on.

**Test.** `repeats::a_restore_that_stalls_across_a_drop_leaves_the_later_keyspace_alone`.

**Cost.** None.
