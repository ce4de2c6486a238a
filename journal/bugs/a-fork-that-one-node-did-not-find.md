# One node of a returning zone did not find its fork

**Open, and not traced.** The full tests of `6637f852` showed it once, in `a_release_that_stalled_spares_a_later_fork`. Three earlier runs of that lane had passed it, and 48 runs of that test alone then did, with their data in memory.

A zone was given up for the second time, and returned. One node kept its copy as a fork at once, and another after 14 s. The third counted none in 90 s, and logged nothing about the partition.

We do not know whether it still had its copy. By a guess, it had promised the second node's ballot, and so follows a live node that has since forked and says nothing. The other guess is that it dropped the copy, by [the new rule for late ends](a-fork-that-went-with-its-name.md).
The next step is to print every node's record when that wait fails, and to repeat the test on a disk under load.
