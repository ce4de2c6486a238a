# A node stored a note of the next level before `finalize`

**Who found it.** A reader.

**Cause.** The note that a feed's group has read a replaced edition went into the catalog at level 4. `bf22d2d2` keeps extras that it does not know, and an edition that has been read stays so, so we found no harm in it. But nothing new may be stored before its level.

**Fix.** It is made from level 5 on.

**Test.** `read_editions::tests::nothing_is_to_be_noted_before_finalize`.

**Cost.** Until then a name's first records wait for its partition in a replaced edition, even if that has been read and is dark.
