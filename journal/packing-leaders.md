# Packing a site's leaders: not yet decided

**The problem.** A site's leaders are spread over its nodes, so each node sends thin frames and syncs few writes at a time.
If they were led from as few nodes as the load needs, each frame and each sync would carry more. The price is that a lost node
takes more leaders with it, and that a zone's data gathers on its first copyset.

**What we built.** It took about 30 lines in [the placement function](one-placement-function.md). A site's first node is given
leaders until it has 15,000 requests a second or 3,072 leaders, and sheds them above 20,000 or 4,096. A later node gives up its
leaders if an earlier one has room for them all. Those limits are guesses.

**What we measured.** Only the simulator's fleet, once: 3 zones of 3 sites of 3 nodes, 11,250 partitions, and 25,000 writes a second.

| | spread | packed |
|---|---|---|
| frames a second, mean for each node | 3,487 | 1,619 |
| recovery from the loss of a zone, p99 in ms | 443 | 497 |

Work takes no time in that simulator, so it shows neither the gain in CPU nor what a busier node does to latency and failover.

**The choice.** Leaders stay spread, and the rule is not in the code, because it has not been run on real processes. It needs
alternated runs of `peak`, `node-loss` and `site-loss`. The lab's `kill` and `chaos` faults would also have to choose nodes that
lead, and two tests that expect a few hundred quiet leaders to spread would need a load that fills a node.
