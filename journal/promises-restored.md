# The promises that had been narrowed

A model that compared the guarantees of `559070fa` with those of `d9b77cb` and `0579043e` found fifteen that had been narrowed, most of them after a failing run.
It also found 32 places where small print contradicted a promise. A reader of the promises could then not tell a limit from a bug.

Keeping each exception beside its promise would have been shorter, and true. But an exception ends the search for a fix, and one of those that were called impossible was not.
So each promise has its first wording, and whatever breaks it is a [known issue](../docs/known-issues.md), even if it cannot be mended. Only a wait that safety needs is left as a limit.

| what had been excepted | promises | now |
|---|---|---|
| N1, N2: wrong answers that nothing can notice, and "the window" | P4, P14, P15, P141 | Restored and listed. [The proofs](losses-that-remain.md). |
| N3: a vouched run that nobody heard | P1, P4 | Listed. [The proof](bugs/a-hidden-run.md). |
| N4: a partial restore doubles finished trades | P78, P146 | Impossible once the later writes are gone. The command refuses until the operator accepts it. |
| N5: a written-off decider leaves half a trade | P160 | Mended at level 3. |
| N6: a write is ordered before a trade's part | P160 | Restored and listed. |
| N7: a trade's outcome waits for every part | P24, P34, P37 | Restored and listed. |
| N8: a read of an unknown name leaves no result | P24 | Restored and listed. |
| N9: a restore undoes a match's end | P71 | Restored. A restore that is asked for starts a partition's promises afresh. |
| N10: "its data" for "that disk", and only neighbouring levels | P12, P105 | Restored. Nobody has checked that a disk of an unknown level stays the same, byte for byte. |
| N11 to N13: a restart beside a silent node or zone waits | P34, P36 | Waits that safety needs: without each, a run lost a confirmed write. |
| N14: a machine that is resumed from a snapshot votes | P4 | Listed. |
| N15: only an operator brings back a partition with no sound replica | P34, P35 | A wait that safety needs: serving would drop confirmed writes. |

Where small print and a promise differ, the promise stands. Those 32 have yet to be checked one by one against the known issues.
