# Reads from nearby

## The problem

Every read crossed a quorum. In the demo a `regional` get took 81 ms at its leader's site, 162 ms from Boston and 222 ms from Seattle,
every time, and a zone that was cut off could read no config. A snapshot of one page took three rounds: 258 ms, against 87 for the page.

## Options

| design | why not, or why |
|---|---|
| Followers answer, with a closed timestamp that the leader pushes | An idle partition would need a timer and messages, and a zone with no replica, such as Seattle, gains nothing. |
| A node subscribes to the partition, and keeps a copy | It copies up to 256 MiB to answer one key. A watch's steps are not confirmed by a quorum, so they give no age. |
| Leader leases | A clock would decide safety, and far readers gain nothing. |
| **Keep the answers of ordinary linearizable reads, with the time at which each was asked** | Nothing new is sent or stored, so it needs no level. It is right because those reads are. |

Only the last was built. Its rule is that a read which began at `t` and gave version `v` dates every answer of that partition with
version `v` or more. Three things follow with no further rule. Answers may arrive in any order. One question makes all the kept keys of an
unchanged partition young again. And a leader can answer any other key from its own state.

- **It lives in front of the node.** Inside, the time is that of the turn's start. A process that is paused after reading it would answer later
  requests by the old time. In front, the clock is read after the request has come, and a hit takes no turn.
- **Age is counted to the read's arrival,** not to the reply. Otherwise no leader that is 200 ms away could ever meet a bound of 100 ms.
- **Only a leader reads its own state.** A follower's would be right too, but an old disk or a group that was left behind would then answer
  clients, which two promises rule out.
- **With only a least version the age may be unknown.** A leader could date its commits, but every write would pay for that.
- **Answers name no leader.** At first they did, and the SDKs then sent all of a zone's readers to the leader's node.
- **A first read starts no renewal,** since a list of a hundred friends is mostly read once. Each later read pays for three.

A snapshot's mark waited for a read round and then for the commit that keeps changes, and only then was the page asked for. Now the leader proposes
beside the round, and the SDKs send the mark and the first page together.

## Figures

The demo, a build without LTO, the Go SDK, and twelve cores for all of it. The key is written ten times a second.

| a `regional` get, in ms | Paris | Boston | Seattle |
|---|---|---|---|
| linearizable, p50 | 81 | 162 | 222 |
| within 1 s, p99 of two runs | 1.1, 1.0 | 1.1, 0.9 | 1.2, 0.9 |
| the oldest answer | 585 | 666 | 724 |
| by the version of one's own write, p99 | 1.5, 1.1 | | |

A snapshot of one page takes 93 ms, against 86 for the page.

| a `local` key's writes, three runs in turn | p50, ms | p99, ms |
|---|---|---|
| alone | 3.4, 3.9, 3.6 | 4.3, 5.3, 4.6 |
| beside 100,000 reads a second within 1 s, at another node | 3.9, 4.2, 3.8 | 6.0, 6.5, 4.7 |
| the same at the leader's node | 4.3, 4.9, 4.2 | 7.8, 9.4, 6.7 |
| as many linearizable reads there | 4.0, 5.3, 4.6 | 7.8, 9.0, 6.7 |

The leader is asked twice a second. But servers' reads at its own node still cost its writes about a millisecond, nearly as much as linearizable ones.
We had expected less. Players' connections have threads of their own, so we moved the kept answers there too. That gains servers nothing, and adds 0.3 ms to
each of their reads. But players' reads then hardly touch the node's thread:

| the same, with players' tokens at the leader's node | p50, ms | p99, ms |
|---|---|---|
| alone | 4.1, 3.8, 3.6 | 6.3, 4.7, 4.8 |
| beside 100,000 reads a second within 1 s | 4.6, 3.8, 3.7 | 7.4, 5.0, 4.7 |
| as many linearizable reads | 5.4, 4.4, 4.5 | 11.3, 6.7, 6.4 |

So what servers still cost is probably their connections' work on that thread. It was not profiled.

## Checks

An answer of some age claims to be that of a linearizable read which began so much earlier. So the simulator widens its span by the age, and
gives it to the checks that were there. The audit holds its version against every write and read that had ended by then.
Of 24 seeds, 3 failed when an answer was dated by its arrival, and 6 when a later version vouched for it.

A second reader found a gap in the rule. Only a read of a key waits for its expiry to be logged, so another key's answer must not date it.
