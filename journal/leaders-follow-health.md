# Leaders follow health

## The problem

The cluster survived a dead node, and not a slow one. Nothing moved a leader off a node that still answered, however late. Once
[leaders were packed](packing-leaders.md), one such node led nearly half of its zone's partitions, and `slow-node` failed 257,825 requests.

## The choice

A node is slow if its response time is an outlier against its zone's. [The placement guide](../docs/guides/placement.md#when-a-node-is-slow) lists what follows.
None of that is a new mechanism. A slow node hands off as one that is stopping does, its followers elect as they do for a dead one, and it is replaced
by the rule for a silent one. The only new idea is a slow start: after 5 s, a share of its partitions that grows for 20 s more may follow their requests back. Each
partition's place in that order comes from its ID, so the placement function keeps no state.

## What we guessed wrong

- **We let the slow node decide, by counting its neighbours' verdicts.** That is safe against one bad link, but those verdicts wait in the very backlog that makes
  the node slow. With a site beside 24 busy loops, nobody was elected in the first 3.5 s, and `slow-site` failed 28 requests. Now each neighbour also acts on
  its own measurement. The pre-vote still needs a majority, so one bad link deposes nobody.
- **We let partitions follow their requests to the slow node's neighbours at its site.** Beside three busy loops, an idle node answers in good time. So the partitions went to
  the site's second node 3 s into the fault, made that slow, and went on to the third. Now a partition waits for its slow member for as long as a repair would.
- **The zone's median is that of idle nodes**, since two of three hold nothing. A node is now late only if it is also late beside the quickest neighbour that has work.
- **When all the working nodes slowed down at once, each was an outlier** against means that had yet to rise. In a simulated zone with three slow disks, every partition moved three
  times in 20 s. The mean now rises eight times as fast as it falls, and none moves.
- **A request that had been forwarded to the slow node stayed there**, because the link had lost nothing. It now goes to the successor once the elections begin.
- **We let a client insist on a slow site.** The partition was handed there, its followers elected it away, and the move began again, until its deadline. A few such moves
  caused 2,008 elections in 9 s. A move to a site of slow nodes is now refused, as one to a dead site is.
