# A storm of elections must not feed itself

## Two feedback loops, both found by running the city

**False alarms.** On a machine that gave the servers 9 cores, `peak` collapsed with no wrong answer:
each node saw peers go silent about 2,800 times, there were 17,000 elections and 19 forwards for each
request, and the backlog took 75 s to drain. Late beats caused elections, whose work made beats later.

So every timeout now has a *slack*. It grows by 60 ms when a peer that was given up on carries on with
no frame missing, which shows that it was slow and not gone, and it halves in two seconds. A cut link
loses frames, so a real failure adds nothing. We first let it halve in seven seconds. The set-up of a
run then left enough behind that we suspected it of delaying the first real failover.

**Real alarms, too many at once.** With 21,930 partitions hit, `zone-loss` recovered in 2,736 ms at
p50 and 4,145 ms at p99, and 9,171 requests failed. With 3,200 it took 700 and 823 ms, so the time was
not in the network. Eight nodes each had some 2,600 elections to run and twice as many to vote in, so
by our estimate an answer queued for half a second. But a trial vote timed out after 160 ms, and its
retry made the first answers void; the second successor stood after 270 ms; forwards were sent again
after 400 ms; and copies to the new second zone began at once, on the same threads.

## Options

- **A window** of a few hundred elections at a time keeps each one quick. But with two long round trips
  each, 400 at a time is 2,000 a second, so the last would wait 1.3 s on an idle processor. Not built.
- **Longer timeouts for all** would slow down the loss of one packet, or of the first successor.
- **Expect the storm.** A node knows how many replicas have just lost their leader. Each adds 200 µs to
  `storm_until`, two seconds ahead at most, and until then nothing is retried, no second successor
  stands, and copies and repairs wait. The loss of one node makes that a quarter of a second.

We took the last. We also stopped asking other zones in a trial when the leader's whole group is silent,
which saves a long round trip: only that group could have objected, and witnesses never do.

## Result

| `zone-loss`, one run each | recovery p50, ms | p99 | slowest | failed requests |
|---|---|---|---|---|
| before (e803947, 60 s) | 2,736 | 4,145 | 5,669 | 9,171 |
| after (c779717, 30 s) | 2,425 | 3,457 | 4,129 | 19,360 |
| after (329e78b, 30 s) | 2,245 | 2,785 | 3,195 | 16,753 |

Recovery looks quicker, but **the gain is not proven**: this is one run against two, of different lengths,
on a noisy host, with other changes between them. More requests failed, too. **The target of 1,000 ms at
p99 is missed.**

What is left is CPU. Eight nodes hold all the elections, up to 5,000 on one, each node on a single thread,
and meanwhile they refuse other requests as overload.
