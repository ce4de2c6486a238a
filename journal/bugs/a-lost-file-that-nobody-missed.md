# A rewind did not miss a file that had a partition's whole life

**Found by** a review.

**How it showed.** By reading, it kept half of a trade with that partition.

**Cause.** Only versions linked the records, and no later record follows such a life.

**Fix.** Each file names the one before it, and the recorder's notes name the last. A file that is missing is a doubt.

**Test.** `recovery::rewind_breaks::a_file_that_had_the_whole_life_of_a_partition_is_missed`.

**Cost.** 30 bytes in each file. The files of `bf22d2d2` name none.
