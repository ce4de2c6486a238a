# The simulator's checker did not undo a drop when a disk went back

**Who found it.** Seed 84045103. A model that looked for the causes of the known issues traced it, and wrote the correction.

**How it showed.** With f_d = 0, the checker said that a committed write was left on one disk. Two had it, so nothing was at risk.

**Cause.** A node accepted five slots, dropped them, and was put back to a state between the two. The checker still counted them as dropped.

**Fix.** It keeps what each drop took, and gives that back to a disk that goes back to between the acceptance and the drop. A second model read the change.

**Test.** `a_disk_that_goes_back_to_before_a_drop_has_the_slots_again` in `sim/checks/durability`.

**Cost.** None in the product.
