# Thousands of open trades beside a feed stalled the zone

**Found by** a tester.

**How it showed.** With 5,000 open trades on one shop, in a keyspace with a feed, the shop sold nothing. Writes to another keyspace failed, and took up to 11 s.

**Cause.** After each write, every replica tested each of the journal's holders against all the holds. One write cost the square of their number.

**Fix.** A holder leaves in the write that ends its hold. That is the write's own ID, or the attempt that it decides. What is stored is the same.

**Test.** `holds::tests::a_write_beside_a_feed_searches_the_holds_no_more_often_when_they_are_many`.

**Cost.** None. A write among holds still walks them a fixed number of times.
