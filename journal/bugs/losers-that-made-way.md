# Trades through several nodes undid each other

**Who found it.** It was left over from [the door for lines](../a-door-for-lines.md#trades-that-meet-in-several-partitions).

**How it showed.** Through three nodes, 150 open trades of 32 parts completed a third as often as one alone.

**Cause.** A coordinator whose attempt had lost let the next of its own begin at once, which met the same winner. Only the call backed off, and not the node.

**Fix.** An attempt that has lost keeps its place among its rivals while it rests, for up to 500 ms from its start.

| trades a second, one run each | one open call | the crowd |
|---|--:|--:|
| 32 parts and 150 calls: before | 64, 57 | 20, 26 |
| after, in a slower build | 46 | 42 |
| 4 parts and 3,000 calls, after | 58 | 406 |

**Test.** `lines::so_is_one_that_comes_through_several_nodes` takes 2,705 writes, and took 3,516. Its bound, which the story of one coordinator shares, fell from 6 writes a part to 4.5.

**Cost.** A node that keeps losing serves its own crowd later. Dozens of coordinators were not run.
