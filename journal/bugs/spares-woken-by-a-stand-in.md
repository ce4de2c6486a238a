# Three slow seconds of one node woke six spare nodes for good

**Who found it.** A developer who traced why `peak` made 1,000 to 4,000 moves a minute for balance, with no fault, and took more CPU in those runs.

**How it showed.** The moves came in one wave, from 26 to 38 s into the load. The nodes then took 1 to 2.5 more cores, and a second's write p99 rose by 1 to 3 ms. Neither fell again.

**Cause.** While the lab fills the city, the first node of up to three sites is slow for about 3 s, and hands all its leaders to other sites. The lab asks them back at once, so they go to the site's second node.
After 30 s there, each joins that node's copyset, which is of spare nodes: two in its zone and three in the next. Every frame and sync of both zones is then thinner.
The leaders do not go back to the first node, since its wait as a follower and theirs seem too much for one thread.

**Fix.** A node whose site has an earlier one with room, which leads under half as many, joins that one's copyset in its place. A site that has split for its load is placed as before.

**Test.** Four situations in `placement::tests::each_situation_leads_to_its_handoffs_and_then_to_no_more`. Two are of the fix, and two of a site that has split.

**Gain.** These are runs of `peak` for 45 s, by a switch in one build, on 32 quiet cores. The order changed from seed to seed. In each, at least one site's leaders had gone to a spare node.

| seed | | balanced a minute | spares with replicas at the end | cores at 20 s, at 48 s | the median second's p99 until 25 s, from 38 s | write p99, ms | CPU, µs |
|---|---|--:|--:|---|---|--:|--:|
| 7431 | without | 2,657 | 12 | 17.7, 19.0 | 19.3, 19.6 | 225 | 360 |
| | with | 31 | 1 | 16.6, 17.2 | 14.3, 13.7 | 19.2 | 336 |
| 7432 | without | 1,551 | 6 | 15.7, 17.1 | 11.8, 13.7 | 36.1 | 324 |
| | with | 68 | 2 | 16.8, 16.4 | 13.7, 13.2 | 14.3 | 334 |
| 7433 | without | 2,393 | 12 | 16.3, 18.0 | 13.0, 14.4 | 15.0 | 341 |
| | with | 1,624 | 7 | 16.2, 17.2 | 12.5, 14.7 | 16.1 | 333 |
| 7434 | without | 996 | 6 | 15.9, 16.7 | 12.2, 13.3 | 13.9 | 327 |
| | with | 51 | 1 | 14.7, 15.6 | 11.7, 12.6 | 12.9 | 302 |

The wave is gone in three of the four. The p99s of whole runs follow the disk's slow spells, so those of 225 and 36 are not the wave's.

**Cost.** None that was measured. It has not run in zones of more than three sites.

## What is left

- A site whose first node has about half of the leaders still wakes the spares, as with seed 7433.
- The leaders stay on the second node, which costs up to a core for each such site.
- Why a first node is slow during the fill is not traced.

**Packing without the test of whether both fit on one thread lost.** It took over 25 s, so half of the leaders had joined the spares' copyset by then: 330 and 326 µs, with 2,229 and 2,028 moves a minute.
That test also keeps [busy sites at rest](../leaders-at-rest.md).
