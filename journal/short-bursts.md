# A short burst can be taken for excess load

**This bug is open.**

**How it showed.** `a_new_node_and_a_new_site_take_their_share` fills a node's cache before it begins, with 300 puts of 16 KiB. It sent them all at once, and twice on a busy machine one was refused as `overloaded`.

**Cause, by reading.** [Flow control](../docs/flow-control.md) gives a stream half a second to catch up, but counts that as two periods of 250 ms. A burst that begins at the end of one period and reaches into the next
is judged after little more than 250 ms. We did not trace those two refusals, so they may have had another cause.

**What did not cure it.** Starting the count again whenever the node has caught up, which keeps two bursts apart.

**Left to try.** Measure the half second from the moment when the stream fell behind.

**Tests.** `excess::tests::known_issues` in the flow crate shows it. The test of new nodes now sends the same puts 20 at a time, and demands the same of the nodes, so it no longer tries a burst. It should again once this is fixed.
