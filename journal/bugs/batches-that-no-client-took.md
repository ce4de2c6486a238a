# A feed's batch was too large to be taken, or too small to keep up

**Who found it.** Four testers, and a review for the streams.

**How it showed.** With long names a batch was 18 MB, so the SDK dropped it and asked again for good. Names of 43 bytes passed a stock client's 4 MiB. One partition that took 11 MB a second gave a prompt consumer 190 gaps in 35 s.

**Cause.** A batch was counted as it is stored, while the API repeats the name in each record. A partition had one stretch in a batch, and the group then rested. A stream put pushed changes in front of a batch that it had counted without them.

**Fix.** The node that is asked cuts a reply by its encoded size, and the receipt ends where the reply does. The leader estimates that size, and lets a partition that is behind fill the batch. A stream's large reply goes alone.

**Test.** `replies_are_cut_on_the_wire_and_their_receipts_skip_nothing`, `feeds::a_lone_partition_that_is_behind_fills_its_batches` and `pushes::a_large_reply_shares_its_batch_with_no_pushed_change`.

**Cost.** The stretch that does not fit is read twice.
