# `drain` and `remove` gave away forks

**Who found it.** A tester.

**How it showed.** A zone that was given up came back with forks. `drain` called its removal safe, `remove` succeeded, and `status --check` then passed.

**Cause.** The survey counted members, and a fork is none.

**Fix.** A fork on a node that is to go is an obstacle. So is a node that answers, and has yet to count what it holds.

**Tests.** `a_zone_with_forks_is_not_removed_until_they_are_saved`, and `a_node_that_answers_is_safe_to_remove_only_once_it_has_counted_no_fork`.

**Cost.** A node that cannot finish its start must be stopped before it can be removed.

## A node that fell silent

A later tester cut the zone's power while `drain` waited for its forks. The same command then called the removal safe, since only nodes that answered were asked.

The catalog now keeps each draining node's last word, from level 5 on. Memory in the command would not have reached `remove`, and refusing for every silent node would keep dead hosts for good.
An `undrain` forgets the word, which is the way out if the disk is gone. The test is `a_zone_that_falls_silent_with_forks_is_removed_only_by_a_new_drain`.

**What is left.** Nobody knows of the forks of a node that is silent throughout its drain.
