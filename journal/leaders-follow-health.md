# Leaders follow health

## The problem

The cluster survived a dead node, and not a slow one. Nothing moved a leader off a node that still answered, however late. Once
[leaders were packed](packing-leaders.md), one such node led nearly half of its zone's partitions, and `slow-node` failed 257,825 requests.

## The choice

A node is slow if its response time is an outlier against its zone's. [The placement guide](../docs/using/placement.md#when-a-node-is-slow) lists what follows.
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
- **One pause of 4 s made a node slow**, so it gave up even its idle partitions. One sample now counts for an eighth of the window at most.

## The result

Each row is one run of one zone of the city on 8 cores, with 3, 9, 24 and 60 busy loops. The p99s are of `local` writes from 3 s into each fault, in ms.

| | failed requests | healthy p99 | p99 under each fault |
|---|---|---|---|
| `slow-node`, packed and with none of this | 257,825 | about 16 | about 660, failed, failed, 16.9 |
| `slow-node`, a first version, before flow control (100 s) | 0 | 13.9 | 15.1, 17.5, 22.8, 13.2 |
| `slow-node`, as it landed | **773** | 11.6 | 13.6, 16.1, 13.4, 14.6 |
| `slow-node`, after later changes to flow control, and with at most 1,536 leaders a node | 0 | 10.5 | 12.0, 11.7, 13.3, 12.2 |
| `slow-site`, shortly before it landed | 0 | 11.7 | 12.4, 13.1, 11.9, 12.2 |

The 773 were refused as overloaded in the first seconds beside nine loops, by the new [flow control](flow-control.md). We did not trace them, so one clean run does not show that they are cured. In the first seconds of that run's other faults, the write p99 was from 0.06 to 1.8 s.

A 300 ms pause of the busiest node caused 884 elections and 882 moves back, and no moves for balance. A 4 s pause in an idle cluster caused 7 elections. When a whole zone lost nine tenths of its one core, nothing moved.

## Time to step aside

On [virtual machines with much steal](runs/the-gate-for-the-fleet.md), runs with no fault held hundreds of elections. We had taken those for false alarms, but no peer was given up in them.
A node was rightly found slow, and needed seconds to hand off its thousand leaders. Its followers allowed it 480 ms.

| option | verdict |
|---|---|
| A longer fixed wait | Not built. A node that is too starved to act would hold its clients up for all of it |
| Wait while its count of leaders falls at all | Not built. Ten handoffs a second would do, while requests time out |
| **It earns time by each handoff,** 3.8 s for all, with at most 1.4 s in hand | Built. Its handoffs also get a whole quantum, and no longer wait for a storm that they make themselves |

In the simulator, a node of 600 leaders with a turn every 60 ms and syncs of 100 ms was deposed in 551 partitions, and now in none. We did not measure the earning and the quantum apart.

The next run still had 24 elections, a few at a time and mostly in other zones. A distant leader does not monitor a transferee until it has chosen it, and went on once it had heard that it was slow.
It now chooses again. In the story, 15 of 30 moves had landed on the slow node, with one election, and now none does.

## What remains

A node that has been replaced as a follower has no work, and may then seem well although its trouble lasts. It is given partitions, is found slow, and loses them again. Nothing lengthens the wait
after each such round. A node that one hot partition saturates could also be taken for slow. We have tested neither.
