# A debt for what a copy in doubt has forgotten holds up every election

This bug is **open**. It costs availability, and nothing wrong is answered.

**How it showed.** Seed 81000879, in a `local` partition on n0, n2 and n3. n2 won ballot 4, and at once reported its log to n0, which had just restarted. So n0 was in debt for slot 14 in ballot 4. (The trace cuts that report short, but n0 took over its part in that ballot.)
A quarter of a second later n2 came back on a copy of its folder from before that election. No peer could prove the copy old, so it stayed in doubt. n0 and n3 campaigned for 90 s, and never won.

**Cause.** Three rules, each of them safe, wait for each other:

- A debtor's promise counts only if the creditor promises too, or the candidate learns the slots from as high a ballot. A copy in doubt never promises.
- The slots that it shows cover a debt only if its log is the one that it reported. Here it showed slot 14 from ballot 3, and nobody had it from ballot 4.
- A copy in doubt keeps its disk while a member that its group needs is in debt to it.

A report includes slots that are not synced yet, and the proof that a copy is old goes only by what was synced. So a copy can lack what was reported and still pass for one that may be the latest.

One disk went back and two nodes restarted, which is within the tolerance. The partition should go on, as it does when the disk is empty or is proved old: a debt to a lost disk ends.

**The way out.** Do what [the runbook](../docs/runbooks/disks.md#a-copied-or-moved-folder) says for a backup: rename the copy's folder, and start the node on an empty one. Do not adopt a folder that may be a backup.
`a_debt_for_what_a_copy_has_forgotten_ends_when_the_copy_is_emptied` in `debts.rs` shows that the partition then serves again, and passes every check.

**Test.** `debts::known_issues::a_debt_for_what_a_copy_has_forgotten_holds_up_no_election`. A leader with a stalled log proposes a slot, reports it to two followers that restart, and comes back on a copy without it.

**A fix that has not been tried.** A creditor that shows a log without what it reported can never pay, so it could be treated as a lost disk for that debt. It must not be set aside for that alone,
since it may hold the last copy of an earlier slot. That changes the Restart rule, and needs the models and the argument in `docs/protocol.md` first.
