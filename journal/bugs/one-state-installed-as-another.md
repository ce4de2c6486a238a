# A sliced head was installed under an earlier slot

**Who found it.** A model that tested the core from outside, before any release had [sliced heads](a-head-larger-than-a-frame.md).

**How it showed.** A head of over 256 KiB, syncs of 0.3 s at the leader, and a move that was overtaken and asked for again. The new leader's version leapt with no write, replicas differed, and a confirmed write was lost with that node.

**Cause.** A snapshot waits in the outbox for a sync. Its offer was dropped meanwhile, and another was made. The sender gave whatever was released to its present offer, which had cut its slices already.
So the outline had the first snapshot's slot and the second's state, and the receiver applied the slots between twice. With whole heads the same slip had sent a snapshot that was only older.

**Fix.** One type has the snapshot and its slices, and cuts those from that snapshot. A release counts only if its ballot, slot and image are the offer's.
The receiver already takes both from one outline, and checks each slice by its name. It cannot check more: the digest is of the log's values, and not of the state.

**Test.** The partition's `the_snapshot_of_an_earlier_offer_is_not_sent_with_the_slices_of_a_later`.

**Cost.** A head is compared once as it is released.
