# Liveness belongs to pairs of nodes, and a sweep finds the partitions

## The problem

A node holds up to 170,000 replicas. A heartbeat for each, at the 40 ms that a 300 ms recovery
needs, would be four million messages a second. The peer that was measured with 10,000 groups,
Dragonboat, had to slow its timers down and then took over 20 s to recover.

## What we do

Nodes watch each other, and any frame counts as a sign of life, so a busy pair sends no beats at all.
A follower remembers only a *claim*: this member, in this boot, leads this ballot. When a peer goes
silent or shows a new boot count, one pass over the table finds the partitions whose claim has
lapsed. A settled partition has no timer and is in no list.

| watched | beat | silent after | why |
|---|---|---|---|
| every node of the zone | 40 ms | 125 ms | any of them may be forwarded a request at any moment |
| data members in other zones | 80 ms | 260 ms | a zone's loss has a second to be mended, and a lost packet costs a long round trip |
| witnesses, leftovers, partners, gateways (but an exit's is watched closely) | 1 s | 3.5 s | only repair and placement care |

## Options that we weighed and did not build

- **An index from each peer to its partitions** would spare the pass. It has to be kept right through
  every election, handoff and collection, and a missed entry is a partition that nobody ever fails
  over. The pass cannot miss one, and it also takes the census and tells which peers still matter.
- **Reference counts of who needs which peer** have the same weakness. A watch simply lapses when two
  passes have not asked for it.
- **Watching only those nodes of the zone that share a partition** saves beats in a zone of 40. But a
  request forwarded to a dead stranger would then start the 125 ms clock only after the client had
  spent its own 150 ms, which is past the target before any election begins.

## Not misfiring

A wrong verdict costs one trial vote, which touches no disk: the suspected leader is asked too, and
any member that has just heard from it objects. A node whose own loop has stood still for 90 ms judges
nobody until it has had time to read its sockets.

## A wrong guess

The first sketch always waited for a full election quorum in the trial. For a `regional` partition
that is a long round trip before the Prepare, and the far members, whose beats are slower, would
object for another 70 ms. Adding those up on paper gave over 330 ms for the loss of one node. So when
most of the leader's own group agrees that it is gone, the successor stands at once.
