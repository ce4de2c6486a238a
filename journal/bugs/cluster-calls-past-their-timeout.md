# Calls of the cluster service outlasted their timeout

**Found by** a model that tested hangs from outside (H7, H10, K65).

**How it showed.** With 300 ms, `Finalize` and `GetReliance` took up to 7 s beside a frozen node, and other calls 3 s on a starting one. A removal grew later with the number of partitions.

**Cause.** The wait for a start, the gathering of statuses and the survey had fixed limits of their own, and each step began the timeout afresh.

**Fix.** One deadline covers the call. A survey that runs out of time gives no verdict, since a node that had no time to answer is not a silent one. The commands give such calls all their time. A drain no longer asks every partition for the sake of disks that were replaced long ago, if the drained node's only disk says that it is empty.

**Test.** Processes `membership::calls_that_wait_for_a_frozen_node_end_at_their_timeout`, and server `reliance::tests`. The wait for a start was checked only by the case.

**Cost.** A program that calls these with the default of 5 s beside a silent node may have to give more.
