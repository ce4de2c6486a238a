# A late founder raised the level

**Who found it.** A model that tested upgrades from outside.

**How it showed.** Three of four founders served on `559070fa`. The fourth first started on the new program, and the three exited with "the cluster is at level 3".

**Cause.** An unused founding disk took the level of the program that first ran on it, and announced that in its first header.

**Fix.** The level is that of the release that made the disk. Only a disk whose tie names a founding announces level 3, and any other learns the level from its peers.
A founder that joins draws a founding only if `init`, and every founder before it, speaks level 3.

Listening to the peers first would not do. Founders of one release would all wait for each other, and `559070fa` stops at the first header.

**Test.** `upgrade::a_founder_whose_first_run_is_of_a_later_release_raises_no_level`.

**Cost.** If an earlier `init` founded a cluster that only this release has run, it is at level 1 until `finalize`.

**What is left.** `559070fa` opens the disks of this release's `init --here`. If it is the first to run on some of them, a late founder still raises the level.
