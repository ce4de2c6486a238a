# `erase` succeeded beside a fork that kept the values

**Who found it.** It was a documented limit.

**How it showed.** A zone that had been given up came back, and kept its copy as a fork. Erasing the partition left that copy, and exited with 0.

**Cause.** Nothing changes a fork until it is released, and the command never asked for forks.

**Fix.** It asks every node for its forks of those names, names them, and does not exit with 0.

**Test.** `erase::an_erasure_names_a_fork_that_it_cannot_reach_and_does_not_succeed`.

**Cost.** A status from every node, which takes 3 s if one is frozen.

**What is left.** It cannot know of a silent node's forks, or of what disks that were set aside hold. A token with no `iat` still counts as older than any deletion, since to count it as new would refuse timely watchers.
