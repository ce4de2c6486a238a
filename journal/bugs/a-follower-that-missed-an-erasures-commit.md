# A follower kept erased values, since it missed their commit

**Found by** two testers. It is open, and has had no attempt. `bf22d2d2` has it too.

**How it showed.** Partitions were erased while a wiped node was refilled, and 2 to 9 of 810 stayed whole in a follower's files after its gauge of purges had passed them. With a follower paused for 65 s just after the erasures, 285 to 520 stayed. So did about 510 after plain deletes.

**Cause.** The follower has accepted the slot, and never hears that it is committed. A leader announces a quiet partition's last commit once, and needs only a quorum's answer. A follower asks again only for large slots.
The values go at the next read, write, retirement or scrub. With the default result time, erased ones went after 120 to 140 s. No answer is wrong.

**Test.** `a_follower_that_was_away_learns_of_a_quiet_partitions_last_commit` is expected to fail. It shows after an absence of 65 s, and not of 5.

**What could mend it.** A purge should ask for the commit of each replica that has accepted more than it has applied, and not count as whole until it has the answers.
