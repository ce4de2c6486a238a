# Five true vouches forked every replica of a returning host

**Who found it.** A tester. It was a known cost of [remembering words](a-true-copy-that-elections-outran.md), and `bf22d2d2` did not have it.

**How it showed.** One host was down, and its two mates rebooted and were vouched for five times in all. No disk was put back. The host returned with every replica forked, the root and the directory too.

**Cause.** A floor kept the last four words, and a replica from before a forgotten one was forked in doubt.

**Fix.** A floor also keeps its first word. Each later leader inherited all that the leader after that word did, so a replica from before it needs no other check. Only one whose floor or commits fall among the forgotten words is forked in doubt.

| also weighed | why not |
|---|---|
| Let the leader check that the replica's log is a prefix of its own | It has a digest only of all that it has applied |
| Sum the forgotten words up by the least that they inherited | It refutes every replica that has committed since the first of them, just as the doubt does |
| Keep every word | A floor would have no bound |

**Tests.** `no_number_of_true_words_forks_a_copy_from_before_the_first`. That no true copy is dropped is still shown by `a_true_copy_outlasts_any_number_of_elections_and_words_after_an_operators_word`.

**Cost.** Two more ancestors in a floor that has had over four words.

## What is left

A host that is away for five words is still forked in the partitions that had a word before it left. The expected failure is `nor_a_copy_from_after_the_first`.
To forget only words that no replica needs, a floor would have to know how far each absent member has come.
