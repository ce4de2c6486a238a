# A rewind kept a trade, and undid what it had only read

**Found by** a review.

**How it showed.** It took clocks that differ, and a part that changed nothing.

**Cause.** Such a part had no record, so nothing said which version it had read.

**Fix.** From level 5 on it has a `settings` record with its trade and `held_for`. A trade that only reads still has none.

**Test.** `whatever_the_clocks_a_kept_trade_is_whole_and_has_all_that_it_read`, and `feed_links::a_part_that_only_reads_has_a_record_unless_its_whole_trade_does`.

**Cost.** One record for each such part, in a keyspace that has a feed.
