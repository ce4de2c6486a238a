# Disks that the last release had founded began at this one's level

**Who found it.** A tester.

**How it showed.** `bf22d2d2` ran `init --here`, and two of three nodes started with this release. The cluster began at level 5, and the third node exited.

**Cause.** A disk counted as this release's if its tie named a founding. That told it from `871cc16f`, but `bf22d2d2` names one too.

**Fix.** A founding disk has a note of its founder's level. One with a founding and no note begins at level 4.

**Test.** `disks_with_no_note_of_their_founder_begin_at_the_last_releases_level`.

**Cost.** One more small file, which older releases ignore.
