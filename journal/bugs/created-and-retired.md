# A confirmed creation and pin vanished

**Who found it.** A model that tested as a game would, and one that checked a record against the promises.

**How it showed.** A place was deleted, created again and pinned. After the result time it was gone, and its next write created it elsewhere.

**Cause.** A creation or pin kept only a partition that had begun as deleted from retiring.

**Fix.** It keeps any deleted partition but a finished match. The command, `Establish`, does what it did, so this holds from level 2. The repeat of a pin that the partition knows revives nothing.

**Test.** `a_create_or_a_pin_keeps_an_empty_partition_until_it_is_next_deleted`, in `crates/sim/tests/sim/trades.rs`. Its earlier form demanded the bug. It still demands that a partition retires once it is deleted after its pin.

**Cost.** One more commit for such a call.
