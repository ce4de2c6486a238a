# A debt to a disk in doubt holds up an election

**This is still open.**

**How it showed.** In seed 700698, a partition refused for over 20 s after a power cut, although a majority of its group was up on sound disks.

**Cause.** The leader's disk came back as a copy, with one slot that nobody else had. It reported that slot, so the others were in [debt](../docs/protocol.md#restart) to it.
A promise that is in debt counts only if the creditor promises too, and a disk in doubt never does. The debts end when the disk is given up, after 20 s, and the next campaign wins.

**Tests.** The simulator's `debts` shows that the partition serves again, after 22 s. Its `known_issues` asks for a leader within 10 s.

**What is left to try.** A disk in doubt could hand its slots to a candidate without voting. Forgiving the debt at once would be simpler, but would lose a write that only the copy and an old disk had.
