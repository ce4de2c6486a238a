# A watcher missed the end of a match, and could not tell

**Who found it.** A model that tested as a game would.

**How it showed.** A watch after version 1 of a retired match got `finished`, and neither of the two later changes.

**Cause.** The directory answered `finished` to every request. To a watcher that means that it has had all changes, but a retired match leaves no last version.

**Fix.** Such a watch gets `changes_gone`. The scan or new watch that follows gets `finished`.

**Test.** `a_watcher_that_returns_to_a_retired_match_is_told_that_changes_are_gone`, in `crates/sim/tests/sim/matches.rs`.

**Cost.** A watcher that had seen the deletion, and comes back after the retirement, is told `changes_gone` too.
