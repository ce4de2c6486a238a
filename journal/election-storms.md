# A storm of elections must not feed itself

## Two feedback loops, both found by running the city

**False alarms.** On a machine that gave the servers 9 cores, `peak` collapsed with no wrong answer:
each node saw peers go silent about 2,800 times, there were 17,000 elections and 19 forwards for each
request, and the backlog took 75 s to drain. Late beats caused elections, whose work made beats later.

So every timeout now has a *slack*. It grows by 60 ms when a peer that was given up on carries on with
no frame missing, which shows that it was slow and not gone, and it halves in two seconds. A cut link
loses frames, so a real failure adds nothing. We first let it halve in seven seconds. The set-up of a
run then left enough behind that we suspected it of delaying the first real failover. (This rule was
[replaced later](starved-nodes.md): it needed false alarms to go on.)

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

We took the last, which [acknowledged links](acknowledged-links.md) have since made needless. We also stopped asking other zones in a trial when the leader's whole group is silent,
which saves a long round trip: only that group could have objected, and witnesses never do.

## First result

| `zone-loss`, one run each | recovery p50, ms | p99 | slowest | failed requests |
|---|---|---|---|---|
| before (e803947, 60 s) | 2,736 | 4,145 | 5,669 | 9,171 |
| after (c779717, 30 s) | 2,425 | 3,457 | 4,129 | 19,360 |
| after (329e78b, 30 s) | 2,245 | 2,785 | 3,195 | 16,753 |

Recovery looks quicker, but **the gain is not proven**: this is one run against two, of different lengths,
on a noisy host, with other changes between them. More requests failed, too, and the target of 1,000 ms at
p99 was missed.

What was left was CPU. Eight nodes held all the elections, up to 5,000 on one, each node on a single thread,
and meanwhile they refused other requests as overload.

## Doing less, in slices

[One scheduler](one-scheduler.md) has since replaced the counts in this section.

The machine was too full to time real processes: with no fault, a write's p50 was 55 ms. So we wrote a
throwaway *model*: 27 real nodes in one thread on a simulated clock, where each turn takes 1.5 times the CPU
time that it really used. It has the city's load per node, frames encoded and lost, and no sockets or engine.

We expected a hot spot, and the profile had none: its largest entry was 9%. The cost was the number of
messages, so we counted those sent in the first second after the loss, by all nodes.

| thousands | before | after | what changed |
|---|---|---|---|
| trial questions and answers | 88 | 2 to 4 | One won trial is a *precedent* for every partition with that leader and those members. |
| Prepares and Promises | 181 | 182 | |
| Accepts and votes, the ordinary load's too | 660 | 290 | See below. |
| Collects and their answers | 69 | 0.6 | They follow the copies, which wait for the storm. |

An election used to be followed by four rounds of Accepts: an empty one to introduce the ballot, the note of
the leader's arrival, the waiting write, and that write again for members whose first answer showed a hole.
Now there is one. A request goes straight to the first successor and waits there, so that it leaves with the
introduction, and the empty Accept is dropped. The note waits for the collection. Successors are ranked each
way round, so that two survivors share a dead node's elections evenly instead of two to one.

Bystanders suffered from turns of up to 160 ms. Now a turn takes 64 of a storm's messages and leaves the rest
in a *backlog*, which commits of settled partitions, requests and beats go past.

| the model, `zone-loss` | recovery p99, ms | bystanders over 15 ms, in the 5 s after the loss |
|---|---|---|
| before, three seeds | 1,262, 1,416, 1,271 | 10.7%, 11.4%, 10.9% |
| fewer messages and a backlog, one run | 1,286 | 15.0% |
| and elections waiting in line, three seeds | 894, 938, 956 | 0.4%, 0.2%, 0.4% |

The first and last rows ran side by side. **The backlog alone did nothing**: the sweep still began every trial
within 25 ms, before any precedent was set. It took the window that we had turned down above, though not of a
fixed size: a turn begins 16 elections while the backlog is empty, and one while it is not.

Four more things turned up.

- **A second storm, two seconds later.** Every member of a partition whose floor waited for a copy asked all the
  others what had become of it: 396,000 questions in one second. Such inquiries now begin 5 ms apart.
- **A storm that ends by the clock collapses on a slow machine.** We first ended each after 3 s at most. With turns
  four times as slow, elections then stalled at 15,900 of 21,000, presumably as timeouts and second successors
  took over. A storm now lasts while there is work left, up to 2.4 ms for each replica, and the same run finishes in 5.2 s.
- **What a lost frame carried waits for the storm's end**, so the forecast should be short, now that work prolongs it.
  On nine real nodes, two of which held 7,000 elections, the slowest recovery was 1,327 and 1,319 ms with a forecast of
  120 µs a replica, and 1,016 and 967 with 60 µs. Side by side in the model it fell from about 1,380 to 1,170 ms,
  and the p99 did not move beyond the noise, which ran from 890 to 1,430 ms with the load on the machine.
- **A busy driver never waited, and so seldom looked at its sockets.** It now yields to them between such turns.
  We found that by reading, and did not measure it apart.

Not built: electing in both neighbouring zones, since the second holds no data and would need a copy first; and
asking only a bare quorum, which saves an eighth of the messages and makes every lost frame a stall.

## Result

| the city on a quiet machine, one run each | `329e78b` | `34914c5` | target |
|---|---|---|---|
| `zone-loss`: recovery p50, ms | 2,245 | 557 | |
| p99 | 2,785 | 791 | < 1,000: met |
| slowest | 3,195 | 1,352 | < 2,000: met |
| bystanders' p99 | infinite | 77.8 | < 15: **missed** |
| failed requests | 16,753 | 397 | |
| `site-loss`: recovery p99 | 281, 266 | 249 | < 300: met |

We do not know what the bystanders wait for. The copies are one suspect: 44,000 of them reach the one disk that
all nodes share within seconds, and a sync took 14.7 ms at p99 in that run. With about seven runnable threads to a
core, 7,000 elections on two nodes still took 2.8 to 8.0 s at p99.

**`site-loss`'s 250 failed requests are not the cluster's.** All are `Unreachable`, and they are what the silent
site's own clients had in flight. In a small run 20 failed when the silence lasted 8 s, and none when it lasted
4 s, which is within their deadline.
