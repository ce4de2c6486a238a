# The only true copy was dropped after a few elections

**Who found it.** A tester. It was a listed limit.

**How it showed.** Two disks of three were put back and vouched for, and each restarted seven times. The third node returned with the only copy of confirmed writes, dropped it, and `status --check` passed.

**Cause.** A floor remembers what the leaders of its last four elections inherited. Only the first after the vouch shows the loss.

**Fix.** The first election after an operator's word stays in the floor, for the last four words. Beyond that, a replica from before the forgotten word is forked in doubt.
A vouched run names itself in the list of runs that goes before its votes, so a leader that was not vouched for knows too. The word is one more ancestor that no log refutes. So neither needs a level.

| also weighed | why not |
|---|---|
| Remember more elections | Any number can be outrun, and every floor pays |
| Remember the first election that a member missed | Every failover has one, and a new leader cannot tell whether the member has been back |
| Fork every copy that cannot be checked after a word | A true word beside a dead host, which is the usual one, would leave that host full of false forks |

**Tests.** `a_true_copy_is_kept_however_many_elections_follow_an_operators_word` in the simulator, and `a_true_copy_outlasts_any_number_of_elections_and_words_after_an_operators_word` on real replicas.

**Cost.** A partition that elects with a vouched member has two more ancestors for good, and ten at most. A node that is away for five words may have false forks.

**What is left.** A leader of `bf22d2d2` forgets them. So does a group that goes on from old disks with no word, as the fault model's limits allow, or whose vouched runs all end before it first elects.
