# A zone that was given up deleted the only copies of confirmed writes

**Who found it.** It was documented. A review of the documents listed it as a loss.

**How it showed.** A zone was cut off, and given up. It went on confirming writes. When it reached another zone, it deleted them, and all others that no backup had.

**Cause.** The floor of a later generation dropped every older log.

**Fix.** A replica that hears that it was written off with its zone is forked. `forks release` saves it. Its node passes requests on to the restored partition meanwhile.
A later salvage does not take such a fork for a copy of the new generation.
Nothing new is stored or sent. `559070fa` would drop such a copy, as before.

We tried to keep only the copies that were written to after the write-off. But a state's time is also that of its leaders' own commands, and the earlier writes are worth as much.

**Test.** `lost::what_a_zone_confirmed_after_it_was_given_up_is_kept_until_an_operator_has_saved_it`. The simulator's stories of lost zones release each such copy.

**Cost.** One more step for the operator, before which those partitions cannot move back.

**What is left.** The zone still confirms writes that the restored partition lacks: it cannot tell being given up from being cut off. [More copies are kept since](copies-taken-for-saved.md).
No test has a restored partition that retires before the zone returns, which its descriptor's marks show.
