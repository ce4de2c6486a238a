# No start mended a bad sector in a large value

**Who found it.** A model that tested disks from outside.

**How it showed.** One sector of a value was bad, in a partition with f_d = 0. It refused through two starts, although the file had parity.

**Cause.** A start checks only the ends of the files of values, unless the disk does not open. Nothing told it that a value had been found wrong.

**Fix.** A read that fails leaves `parity/suspect`. The next start then checks every byte, and mends what it can.

**Test.** `mending::a_value_that_was_found_wrong_is_mended_by_the_next_start`.

**Cost.** That start reads the whole engine.

**What is left.** A sector that no read or scrub has met is not mended, and nor is any while the node runs.
