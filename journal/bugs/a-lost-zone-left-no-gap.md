# A lost zone took a group's unread changes, with no gap

**Who found it.** A review of the promises.

**How it showed.** After `lost restore` a group got `restored`, which did not say that changes were missing.

**Cause.** The group's position is lost with the partition, so the new generation began it at its own first version.

**Fix.** A group's first stretch of a generation that replaces a lost one begins with a gap from version 0. That names more than was lost, since nothing that is left knows how far the group had come. A recorder does know, and gets none.

**Test.** `feeds::a_gap_names_the_changes_that_were_lost_with_a_zone`.

**Cost.** A group that had read everything gets that gap too.
