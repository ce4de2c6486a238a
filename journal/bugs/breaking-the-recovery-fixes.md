# An attempt to break the fixes of recovery

**Found by** a model that tested those fixes from outside. The last row was its lead, which a test confirmed.

| how it showed | cause | fix | test |
|---|---|---|---|
| A salvage took the survivor that had missed a cancelled expiry, and the partition was deleted | Copies of one version were ranked by node | They are ranked by slot, in `forks release` too | `of_two_copies_of_one_version…` in `evidence.rs` |
| A backup of 559070fa beat a later salvage, and a trade was half applied | With no slot to go by, the longer life won | The state with the later request wins first | `with_no_slots…` in `saved.rs` |
| A whole restore lost or doubled an item that was travelling to another keyspace | It took every other end to go back too | It refuses unless that end is in the cut | `recovery::cut::nor_is_a_whole_keyspace…` |
| Before `finalize`, a busy cluster's backup never completed | A partition whose expiry was unknown was saved afresh, which moved the cut for others | After 3 s it is saved with none, and named | `recovery::cut::below_level_3…` |
| Repeating a finished restore after an older one doubled an item | It delivered to the older backup's ticket | It delivers nothing that the source still has | `recovery::cut::a_player_is_not_rolled_back…` |

For the fourth, keeping the expiry that is read later was rejected. It is usually right, but it is how [a stake was lost](an-image-was-not-of-one-moment.md).

**What is left.** Below level 3, a partition that is named so never expires once restored. Requests do not order two states if the earlier one had an ID from a fast clock.

**Cost.** A whole restore with `--overwrite` reads each live partition first. That waits up to 7 s for one that is half loaded.
