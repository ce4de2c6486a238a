# The test of a new node's share needed an idle machine

**How it showed.** `a_new_node_and_a_new_site_take_their_share` twice gave up waiting for the new node to lead 150 partitions, on an overloaded machine. Beside 90 busy loops on three cores, it did so in two runs of three.

**Cause.** The test fills node 0's cache with 300 large partitions, since only a busy or crowded node sheds leaders. In the failed runs that we watched, node 0 was found [slow](../../docs/using/placement.md#when-a-node-is-slow) for some seconds, and handed its leaders to other sites.
The large ones were read too seldom to follow back, and the added nodes took node 0's replicas of them. So it was no longer crowded, and rightly kept what it led.
The first two failures left only the ends of their logs, which show no slowness.

**Fix.** The nodes followed their rules, and the test was wrong. It now pins a large partition to its site once it finds that it has left, which brings it back. Its limits are the same, and all the others are still free.

**Review.** The first replacement pinned all 300 from the start, and was less strict than the old test: it passed with a planted bug by which a node sheds only pinned leaders. The present one fails with that bug.

**What is left.** Beside the 90 loops the first replacement passed five runs of six. In the sixth the new node itself was found slow three times, and such a node is rightly given nothing until 25 s after it has recovered.
Beside 30 loops, even the old test passed all three runs.
The present test passed all five runs beside the 90 loops.

Later it failed two runs of eight, four at a time on four cores beside 40 loops. The new node was never slow in those. Node 0 was, while the partitions were being written, and the others joined within a second of its recovery.
So they probably took its replicas before the test had pinned any back. Waiting for that before the cluster grows has not been tried. The test of scrubbing passed all eight.
