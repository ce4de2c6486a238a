# A deleted value outlasted every purge

**Who found it.** A tester.

**How it showed.** One small delete or expiry in a partition of a few KB left the value in every replica's files.

**Cause.** The delete only added the key to its leaf's patch, so the page with the value stayed live.

**Fix.** A delete ends the patch.

**Test.** `patches::no_page_keeps_a_value_that_was_deleted_or_has_expired`.

**Cost.** A leaf that has had a delete is saved whole, as before level 4.

**What is left.** A patch that `bf22d2d2` stored keeps its deleted values until its leaf next changes. `erase` reaches them.
