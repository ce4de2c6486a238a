# The slow moves

**The problem.** In `rush-hour` a far move took 2.6 round trips at p50 and 7.7 at p99, against a target of 3.5.
A near move took 54 to 63 ms at p99, against 50. We suspected copies queueing behind larger ones, or lost frames.

## Far moves

It was neither. A [model](election-storms.md#doing-less-in-slices) of the city with free CPU and disks had the same
tail, so we printed the messages of its slowest moves. The ones that we could follow to the end told one story:

1. The partition had moved inside its zone, which other zones are not told, so the request went to a former leader.
2. That node passed it on, as it should, and the move was done in under two round trips.
3. The request came back to it with the heir's name. It handed that to the asker, but marked as stale, like
   anything else from its cache.
4. The asker would not follow a stale hint, and went to the directory: 200 ms, to learn of a node 2 ms away.

Now a newer hint is always followed if it names a node of the asker's own zone. Being wrong then costs one short hop.

| the model | far moves | p50 | p98 | p99 |
|---|---|---|---|---|
| before, 20 s | 582 | 2.2 | 5.9 | 6.8 round trips |
| after, 40 s | 1,121 | 2.1 | 2.6 | 2.6 |

What is left beyond p99 is probably lost frames: a move crosses the long link four times, at 0.1% each.

A cached hint can also name a zone that the partition has left, which gets likelier the longer a cluster runs. So
a node that sends a request far now asks its zone's registrar at the same time, and sends it again if the answer
names another zone. Asking first would cost every visitor 2 ms. We did not measure this apart from the first change.

## Near moves

They have no tail of their own: 16.7 ms at p50 and 20.3 at p99 in the model. But a move waited for five syncs in
a row, and on the city's one disk a sync takes 3 to 4 ms at p50 and 10 to 15 at p99:

| sync | needed? |
|---|---|
| the leader's, before its declaration left | no |
| a member's, of the declared intent | yes |
| the leader's again, of whatever other partitions had written, before the handoff left | no |
| the heir's, of its ballot | yes |
| a member's, of the first commit | yes |

A declaration and a handoff are not votes. They vouch only that the sender will never lead this ballot again, which
is true once the ballot is on its disk. From then on they now leave at once, as confirmations for reads do.

| the model with syncs of 3.5 ms, one run each | near move p50 | p99 | far move p99 |
|---|---|---|---|
| five syncs | 35.1 ms | 43.1 | 3.3 round trips |
| three | 25.7 | 29.9 | 3.0 |

Writes just after a far move did not gain: 13.5 and 15.3 ms over the round trip at p99, of some 600 each.

Every one of the protocol's exhaustive models passed this change with exactly as many states as before, which showed
that **none of them reached it**. We added two that do. With the condition about the ballot taken out, one of them fails: an heir declares a hop,
loses power, takes up the same handoff again, and gives that hop to another node.
