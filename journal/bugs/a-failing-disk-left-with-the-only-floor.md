# A failing disk was given up with the only copy of a floor

**Found by** the story `failing_disks_are_given_up_one_at_a_time`, once level 3 had shifted its timing. `559070fa` has the same rule.

**How it showed.** Two disks of a zone of three were failing. The second was given up 13 ms after the first, and one partition never had a leader again.

**Cause.** The second node led the partition. It had replaced the first disk and raised the floor in its own acceptor, so its review saw one
live configuration, in which the other two were a majority. But nobody else had that floor yet. For them the old configuration was
still live, and two of its three disks were gone. The new member also had no slot at all.

**Fix.** A leader counts on a member only once that member has synced its floor and holds its inherited slots.
A follower got its floor from another node, so it is never the only one to have it.

**Test.** That story. It meets a window of a few milliseconds, so a change of timing can blunt it. Two stories that aimed at the window passed without the fix too, and were dropped.

**Cost.** The second disk is kept until a later review, which comes each second.
