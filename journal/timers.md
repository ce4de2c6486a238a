# Timers

## The problem

Nothing happened unless a server was already watching. A worker that came 2 s late missed 20 of 20 expiries that stood for crafting timers.
A game needs a message that is set with a transaction, waits for a worker, and is acknowledged together with its reward.

## The options

Only the last was built, so the others have no numbers.

| option | verdict |
|---|---|
| An expiring key, and a feed's group | Workers would read every change of the keyspace, which costs a write 5 to 10% more. A group has one position in a partition, so one failed message would hold up the rest, and no transaction can move it |
| Expiry renames a waiting key to a due one | It reuses expiry's wake-ups, but writes a second key that a trade may hold. It also costs a commit for each timer, and one for each lease |
| A queue beside the keys, with commands of its own | Holds, backups, restores, rewinds, exports and erasure would each have to learn of it |
| **A key with its time in its name** | Built. No log entry and no stored form has changed |

The node that is asked turns `enqueue` into a put. The key must be the same in every attempt, so its time comes from the request ID, as a match's lifetime does.
A caller whose clock is behind therefore gets a short delay. An acknowledgement is a condition and a delete, so it works in trades too.

Workers use the feed's call, and so its routing, its SDK code and its receipts. Leases are in the leader's memory, since losing one only causes a repeat.

A new leader must find its partitions' timers. A bit in the head would be wrong if a leader that has yet to hear of level 4 took the put.
So it looks at the keys. If that needs a page, the partition is only listed, and is read once its keyspace has a worker.

## What it costs

`edgeward demo --players 0` and `go -C sdk/go run ./internal/timerload`, on 12 cores, built without LTO. One client in Paris sets 1,000 timers a second, with a delay of 3 s, in 2,000
partitions of which a few are busy. All begin at one node. Each row is one run, and every timer was paid once.

| | late at p50, ms | p99 | most | repeats |
|---|--:|--:|--:|--:|
| calm | 11 | 21 | 23 | 0 |
| 8 KiB each, 500 a second | 12 | 21 | 24 | 0 |
| 20 moves a second, a quarter of them to Boston | 12 | 107 | 150 | 13 |
| a follower is killed | 11 | 21 | 23 | 0 |
| **their leader is killed** | 11 | 5,448 | 7,443 | 1 |
| beside a million that wait, in 20,000 partitions | 11 | 21 | 22 | 0 |
| **the same, and their leader is killed** | 13 | 6,673 | 7,481 | 0 |

The calm figures are the node's tick of 20 ms. Setting the million took 2.3 s.
The zone's three nodes used 100 ms of CPU a second and 206 MB before that, and 105 ms and 253 MB afterwards. From 8 to 16 s after a worker had come, they used 198 ms and 367 MB.
A second run, on a busy machine, gave 91, 191 and 93 ms, and 207, 317 and 415 MB. So each run had one window at about twice the usual CPU, and we have not traced why.

## A dead leader

An idle partition gives a silent leader 6 to 7.5 s to come back, and only a leader lends timers. So a replica now notes that it has applied a timer, or got one in a snapshot, and then does not wait.

| their leader is killed | late at p50, ms | p99 | most |
|---|--:|--:|--:|
| before | 11 | 5,448 | 7,443 |
| with the note, in new partitions | 12 | 5,074 | 7,507 |
| with the note, if each has had timers for 20 s | 13 | 601 | 989 |

We had expected the second row to improve too. The likely cause is that followers apply slots late, and so have not seen a first timer that was just set.
It was: a follower now looks in its unapplied slots too, and [keeps the note in its row](bugs/timers-beside-a-dead-leader.md). That was not measured again.

## The caller's clock

A caller whose clock is behind gets a short delay. To count from the node's time would give each attempt another key, so a retry would be another write, or a second timer.
It would also lengthen the delay by however long the retries took. The time is the request's own, the worker is told it as `due_ms`, and no timer comes before it. So we left this as it was, until [attempts with different keys could be compared](bugs/a-timer-by-a-slow-caller.md).
