# A debt to a disk in doubt held up an election

**How it showed.** In seed 700698, a partition refused for over 20 s after a power cut, although a majority of its group was up on sound disks.

**Cause.** The leader's disk came back as a copy, with one slot that nobody else had. It reported that slot, so the others were in [debt](../docs/protocol.md#restart) to it.
A promise that is in debt counts only if the creditor promises too, and a disk in doubt never does. The debts end when the disk is given up, after 20 s, and the next campaign wins.

**Fix.** A candidate sends its Prepare to a disk in doubt too, which answers with its slots and no promise. Forgiving the debt would have been simpler, but
[loses a write](given-up-too-soon.md) that only the copy and an old disk had.

**Tests.** `debts::a_debt_to_a_disk_in_doubt_holds_up_no_election` in the simulator was expected to fail. The protocol has a model and walks in which slots are shown.

**Cost.** One more kind of message.
