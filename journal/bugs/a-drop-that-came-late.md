# A drop reached a later keyspace, and a write outlived its drop

**Who found it.** A model that tested the operator's tools.

| how it showed | the cause |
|---|---|
| A drop's node was cut off for 3 s. The drop was finished elsewhere, and the keyspace made again. The first drop then deleted its 20 new partitions. | The front end checked that the keyspace was closed, and then sent plain deletions. A late `close` or `remove` had the same gap. |
| A write raced the drop of an empty keyspace, and showed in the next of that name. | Only front ends knew of the close, and the drop ended at its first empty listing. |

**Fix.** The leader that would propose a request decides, by the rule in `shard/routing/drops`. It needs no level, but only upgraded nodes follow it.

- A directory or registry takes no creation in a closed keyspace. A read does not wait for a proposal, so a listing of such a keyspace first takes a slot.
- A trade's inquiry that cannot create its decider leaves its fence in the directory.
- A partition's leader notes its generation, reads the catalog from the root, and serves a drop's write only in that generation.
- Each step names the catalog version at which its drop began, and a keyspace that was born later refuses it.

| other options | why not |
|---|---|
| A deletion that names a generation | It is a new command, and would wait for `finalize`. A half restored partition tells nobody its generation. |
| The leader goes by its own catalog | That may have missed the end of the drop. |

**Tests.** `crates/sim/tests/sim/drops.rs`, `a_hold_ends_whose_absent_decider_is_in_a_closed_keyspace`, and the process test `the_late_steps_of_a_drop_are_refused_by_a_later_keyspace`.
The rule was reasoned through, and not modelled. No test shows the need for the listing's slot.

**Cost.** Each batch of deletions reads the root. A creation waits a tick if the directory's leader has yet to hear of its keyspace.
A keyspace from before level 3 has no birth, so its drop is refused if the layout changes just as it begins.

**What is left.** Below level 3 a late `remove` can end the drop of a later keyspace early.
