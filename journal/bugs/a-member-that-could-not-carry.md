# Checks counted on a member that could not carry its group

**Who found it.** Models that tested the core, the operator's tools and the clients from outside.

**How it showed.** `status --check` and `can-stop` said yes, and the stop then made writes fail.

| the member | what the check had missed |
|---|---|
| had been cut off, and lacked 164 of 170 MB | it asked only for what the leader had *inherited* |
| was low on room | it did not look at room |
| was a group of one, and stopped together with another zone's | it looked only at partitions that were in trouble already |
| had 700 MB alone | a stop has 20 s, and its snapshots began at 2 MiB/s |
| had just started | until its first census, it needed nobody |

`/readyz` also said yes on a node that heard nobody. A new story showed that a failing disk was set aside on the word of a mate that lagged, which left one copy.

**Cause.** Each check had its own idea of a sound member, and took an empty count for a good one.

**Fix.** `partition/carrying` has the one definition, and every census applies it to every partition. A node says when its count is out of date.
A leader tells a failing disk that it is needed through `Load::creditors`, which nothing else reads, so no format changes.
A snapshot is not paced if commits will wait for it, or its only holder is stopping.

**Tests.** `carrying` in the simulator, `stopping` with real nodes, and those of `remote/upgrade`.

**Cost.** A roll waits for laggards, and for room. A node with over 128 MiB alone must be drained first.

**What is left.** `can-stop` reserves nothing. So with f_d = 0 and f_z above 0, loops in two zones can each get a yes, and the runbook has those go in turn.
A stopping node could instead wait until it has been replaced in such groups. That is not built.
A leader's word is as old as its last census, so a failing disk can miss a member that has only just begun to lag.

**A follower's failing disk.** It took the leader's word to mean only that the leader did not count, and so counted on two laggards of five. It now stays while any data member names it, and a leader names it during the 5 s after a move too.
The test is `carrying::a_failing_disk_in_a_group_of_five_is_kept_while_two_mates_lag`. None covers the time after a move.

A second model checked the change to `health::a_member_that_a_move_leaves_behind_for_long_is_trouble` by reading, and accepted it. The new leader must still count nothing after 1 s and one partition after 6 s, and all must end at none.
It is looser in one place: the first node's count at 6 s is not asserted.

**A member that has only just begun to lag.** No census can be late enough while the failing disk still votes. So it now stops voting first, and a leader names it until it has counted again. It goes 2 s later if nobody names it.
It votes again at once if a group lacks a majority, and after 30 s if it is still named. That adds 2 s to the time with no copy to spare. The test is `carrying::a_failing_disk_is_kept_if_a_mate_has_only_just_begun_to_lag`.
