# A busy partition was handed off with a gap

**Who found it.** A model that tested the core from outside.

**How it showed.** With no fault, a partition of 80 MB moved while it took 5 MB/s. Six moves of six needed an election, and writes stood still for up to 5 s.

**Cause.** A transferee counted as caught up once it held what was committed when the move began. During its snapshot it takes only 24 MB of later slots, and the leader keeps only 4 MB.
So the handoff's tail did not join its log, and it ignored the handoff.

**Fix.** A leader neither declares a handoff nor stops while the transferee is known to have lost slots that its log no longer has. A second snapshot comes first, which sends only the pages that changed.
That only makes a handoff later, so no safety rule changes.

**Test.** `moves::a_move_that_the_log_outruns_needs_no_election`. The case that found it now moves three times with no election, and its slowest write takes 0.2 s.

**Cost.** Such a move takes one more snapshot. One that every snapshot is too late for is refused at its deadline, and the partition serves from where it is.
