# Queues with no workers killed nodes

**Found by** a tester.

**How it showed.** Workers of 64 queues asked once and stopped. After about 93,000 partitions had each set a timer, nodes of 512 MiB aborted.

**Cause.** Each partition that set a timer got an entry in every queue, which only a worker's poll removed. That was 11 KB for each led partition, and no share counted it.

**Fix.** A queue lists at most 1,024 partitions as ready and as many as unread. Of the rest it keeps one stamp, and later sweeps the holders that all queues share for those with newer news.
What is left is counted among the [tables](../counted-tables.md). One shared list in the order of news was simpler, but a busy partition would keep moving to its end and never be reached.

**Test.** `unread::tests` in `shard`, and `heap` in `sim`.

**Cost.** A sweep looks again at partitions that were listed after its stamp.
