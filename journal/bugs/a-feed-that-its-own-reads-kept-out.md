# A feed's own reads of the disk kept it from ever finishing them

**Who found it.** The simulator.

**How it showed.** With room for four reads at once and no cache, a group that was owed a large partition's keys never got them.

**Cause.** A look at a partition was refused while the disk had too many reads, its own included. The pages that had arrived were then dropped, since nothing had asked for them again.

**Fix.** A partition that is already waiting for pages is let in.

**Test.** `feeding::its_own_reads_do_not_keep_it_from_asking_again`.

Seed 600000136, whose writes were refused as `overloaded` after the faults had ended, had the same cause. It passes now.

**Cost.** None that we know of.
