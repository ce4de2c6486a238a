# One placement function

## The problem

Six mechanisms moved partitions: following, repair, draining, balancing leaders, filling an added node, and
rejoining a copyset. They had three loops in the shard, two queues, four entry points in the partition, and
three kinds of goal for the handoff. Each knew about the others only through comments on why they would not
fight. The rule that [a lost disk goes first](mending-first.md) was written in five places. None of it could be
tested without a cluster.

## The choice

`cluster::place` takes what a leader knows of its partition, a quota and the view. It tries nine rules in a
fixed order, and returns the leader and the members that the partition should have, or nothing. The order of
the rules is the whole policy.

- **One queue.** A partition that may be misplaced waits there by priority, as repairs did. A move that a client
  asked for, or that follows the requests, calls the same function at once, because clients would feel the wait.
  A handoff that is under way asks it again every 40 ms, and so gives way to a lost disk.
- **One patrol** replaces the three loops and the queue of arrivals. While the queue is empty, a shard passes up
  to 2,048 partitions a second and gives each leader a turn, as TiKV's placement driver does.
- **One quota** says how much load a node may give away in this second, and to whom. It is computed from the view
  once a second. A new reason to give up leaders, such as a node that is slower than its zone, is one more
  function in `Quota::new`.

We considered two ways to do without the quota, and built neither. If each partition compares loads by itself, all
of a busy node's partitions see the same gap and leave together, since loads are known seconds late. If each draws
lots, its answer changes between joining the queue and reaching its head, so the function is not stable.

## How we know that nothing got worse

Thirty-nine situations are a table of unit tests. Each lists every handoff that follows from it, and the test goes on
asking until the answer is to stay. Another test gives a zone random placements and loads that follow from them,
and demands that it comes to rest. Every story of the old mechanisms passes unchanged, and so do the 2,000 seeds.

| `edgeward sim --zones 3 --partitions 100 --writes 100 --seconds 10 --aged` | before | after |
|---|---|---|
| handoffs | 22,102 | 22,112 |
| snapshots, MB | 9.3 | 9.4 |
| frames a second for each node | 1,940 | 1,939 |
| recovery from the loss of a zone, p99 in ms | 576 | 576 |

`cargo run --release -p edgeward-sim --example placement -- 1` printed the same moves, bytes and latencies before and
after, for all thirteen kinds of traffic. Both comparisons were made on the first version of the change, in which a
handoff that was under way was revised by a second function.

## What we guessed wrong

- **We expected clearly less code, and did not get it.** Without tests, the three crates are 15 lines longer. The shard
  and the partition lost 283 lines, and six of sixteen constants went. But the old loops were short, and nearly
  all of their lines were the rules themselves, each of which answers a failure. What is gained is one place to read, and
  tests that need no cluster.
- The old rules could undo each other's work after all. An added node could be given a place in a partition that had just
  moved, and lose it when the partition rejoined its copyset. Now the copyset is offered first.

## What a seed found

Seed 1789 left pages on a disk. A watched partition counted as under 1 MB, because the size of a snapshot left out the
changes that are kept for watchers. So it was sent to the eight new members of its copysets, which took longer than the 20 s that so
small a partition is given, and the handoff was given up. The old code had the same estimate. It now counts those changes.

## A story whose set-up can fail

`a_crowded_nodes_leaders_spread_over_its_site` cuts off two of a site's three nodes, and expects all 150 leaders on the third 30 s
later. With some seeds one is late. The cause is the simulator's client: after any failed attempt it forgets the leader and draws a
node of its site, which is cut off two times in three, so a partition can get too few requests to follow them. When the client drew
only the live node, all 150 had arrived within 15 s on ten seeds of ten. We have changed neither the story nor the client.
