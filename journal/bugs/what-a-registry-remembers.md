# A registry could not say what an ID had been used for

**Found by** models that tested a live game, and earlier fixes, from outside.

**How it showed.**

- A rejected `issue` left no result, so its ID then applied with other actions. That came with [an earlier fix](refused-writes-that-left-names.md).
- An `issue` that repeated its ID with another lifetime or prefix failed as `finished`, while the match was live.
- A watch after version 0 of a name that was never issued failed as `changes_gone`.

**Cause.** A name that the registry lacked was taken to have finished, whatever had happened under its ID.

**Fix.** [`birth_record`](../../crates/schema/src/birth_record.rs): every first call leaves a mark in its result in the registry, a rejected one too, and a call whose name is not listed compares it.
The mark is made by ordinary actions, so it needs no level. A birth by `559070fa` has none, and is answered as before.
A watcher from version 0 is told `finished` if the registry knows that the ID had no birth.

**What cannot be told.** Once the registry has forgotten an ID, a name that was never issued and a match that has retired leave the same state on every node, as P73 asks. The watcher may have missed changes, so it gets `changes_gone`.

Checked by a model that did not write it: the proof holds, since telling the two apart takes a lasting record of each match, which P73 forbids.

**Tests.** `an_issue_keeps_its_id_from_other_calls_whether_or_not_it_is_rejected` with processes, and `a_watch_from_the_start_tells_a_name_that_was_never_issued_from_one_that_has_retired` in the simulator.

**Cost.** Two more actions in each birth, and about 13 bytes in its result. A rejected `issue` is a write to the registry.
