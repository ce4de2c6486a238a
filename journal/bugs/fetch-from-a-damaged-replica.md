# A candidate fetched from a damaged replica, again and again

## How it showed

One more byte in every frame gave seed 6 of `seeds_with_worn_disks_keep_every_promise` a new meaning, and a partition then had no leader for over 20 s.
One of its replicas was damaged, one was behind, and the third was sound and had everything.

## The cause

The replica that was behind campaigned, and fetched from the first voter that had the most. That was the damaged one, which sends no snapshot and said nothing.
The sound one let the candidate finish. When that timed out it began again, and the damaged replica's promise came first again.

## The fix

A damaged replica passes a candidate's `Fetch` on to another data member that is up, chosen at random. That member takes it as if the candidate had sent it, which the
candidate may do at any time, so no rule of the protocol changes. A member that is damaged too drops it, and the next campaign tries again.

In seed 68000994, nine campaigns in a row failed all the same. Witnesses had just been named as data members and had nothing, and most choices fell on them.
The choice is now among the data members of the floor, and of the intents up to the ballot of the replica's last commit. Most of each such group had what it committed.
It is still a random one, so a member that is behind can cost a campaign, which takes about 2 s. [That has changed](#the-choice-cost-too-many-campaigns).

## The test

`a_candidate_that_fetches_from_a_damaged_replica_is_sent_a_sound_state` and `a_fetch_is_not_passed_on_to_members_that_were_never_filled` in the simulator.

## The cost

One more kind of message, in wire format 9.

## A second look

No sound replica need have all that the damaged one had. That is [a bug of its own](each-behind.md).

A second reader tried to break the narrower choice, by argument. It changes only who is asked, and the candidate checks a snapshot as before, so it cannot cost a write.
It leaves out a member that was caught up for a later intent. Within the tolerance, the members that took part have every slot without it. Beyond that, it holds data in a live intent, and so campaigns itself.

## The choice cost too many campaigns

**Who found it.** Seed 740003307, on `5ec1c273`. A `regional` partition had no leader 20 s after its faults.

**How it showed.** A repair had committed ten slots with a new second zone, whose members had yet to get their snapshots. The first zone then lost two disks, and its third replica was damaged.
Only two members of the old second zone could send a state. Four campaigns in a row were passed on to a damaged member or an empty one, and each took 2 to 5 s.

**Cause.** The random choice. An empty member also offered what it had, and 2 s later campaigned, as a sender does.

**Fix.** The `Fetch` is passed on to all those members, and one that has committed nothing drops it. The candidate takes the newest offer, and asks only its sender for pages.

**Test.** `two_damaged_replicas_do_not_keep_a_candidate_from_a_sound_state` now has twelve seeds, and demands that both sound members are asked. The seed passes.

**Cost.** Each of those members sends an offer, which has the pages of a small state.
