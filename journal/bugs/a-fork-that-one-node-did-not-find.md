# One node of a returning zone did not find its fork

**Who found it.** The full tests of `6637f852`, once, in `a_release_that_stalled_spares_a_later_fork`.

**How it showed.** A zone that had been given up returned. One node kept its copy as a fork at once, and another after 14 s. The third counted none in 90 s.

**Wrong guess.** We feared that it had dropped the copy, by [the rule for late ends](a-fork-that-went-with-its-name.md).
The test failed in that way in 3 runs of 240, with 40 at once on four cores and a disk, and we had it print each node's record. Each time the third had its copy and the old floor, and had promised a mate that had since forked. Two more runs failed otherwise, and we did not keep their logs.

**Cause.** A fork answered no pre-vote. Only a leader tells its members of an end that it meets, and only while its process lasts, so a mate could miss it.
That mate's members were all up, so it expected an election, and had no reason to ask the directory. It asked them for ever.
Meanwhile no `forks release` saved its copy, and no drain counted it as a fork.

**Fix.** A fork still gives no vote, but sends its floor to an asker that has an earlier one. That is the message with which it tells its mates of another history.

**Tests.** `a_copy_whose_mates_have_forked_without_telling_it_finds_its_own_fork` in the simulator. The process test then passed 160 runs of 160 under the same load.

**Cost.** None. Older releases know the message.
