# A head that was larger than a frame

**Found by** a tester of `bf22d2d2`. With 66,000 keys of 1 KiB whose values had shrunk, a lost disk was never replaced.

**Cause.** A head has a key for each leaf, and only a delete merged leaves. It went in one message, and a frame of over 64 MiB is dropped.

**Fix.** From level 5 a head of over one piece is offered as an *outline*: the names of its slices, which the receiver asks for like pages. So it is paced and can resume, and no head is too large.
That alone mended the case. Also, at any level, a put that halves a value merges a sparse leaf as a delete does, since every save writes the whole head.

Merging alone would not do. It leaves a neighbour alone that is not in memory, and mends no partition that is already so. Nor would shared prefixes in the head, since keys can be chosen to share none.

**What is left.** Before `finalize` a head still goes whole. The receiver logs it as one record, and both ends hold all of it in memory.

**Tests.** The partition's `a_large_head_is_sent_in_pieces_and_outlasts_their_loss`, and the store's `values_that_shrink_leave_no_large_head`. Seeds with small pieces slice their heads too.
