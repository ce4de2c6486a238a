# A seal lagged behind a paid debt

**Who found it.** Seed 84012373. A model that looked for the causes of the known issues traced it.

**How it showed.** A node caught up, and was killed 1.5 s later beside a dead mate. Its partitions then refused, though its host had stayed up.

**Cause.** The seal's claim took the creditors from the last census. The next came half a second later, or 3 s on a busy node.

**Fix.** The census remembers which replicas were in debt, and forgets the creditors once the last has paid.

**Test.** `a_process_that_is_killed_just_after_it_has_paid_its_debt_needs_no_dead_mate` in the simulator's `seals`. The seed is there too, but other changes had made it pass before this fix.

**Cost.** Four bytes for each replica in debt.
