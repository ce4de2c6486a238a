# Replies that nobody reads

**The problem.** Only replies of 2 KiB or more took room in a pool, and only until they were put in a batch.
Each stream stopped taking calls at 8,192 unread replies, but a connection may have 1,024 streams, and a node
10,000 connections. We [knew this from reading](reading-for-faults.md). A test then had nine connections ask for
478 MiB and read none of it, and the node kept it all.

We took it for a matter of the stream's own queue. But behind that a batch waits in a channel, and then, encoded,
in HTTP/2. One unread value of 950 KB on each of 528 streams never stood in the queue, and 478 MiB were kept again.
A gRPC watch's small messages waited there uncounted too.

## Options

The first three were argued, and not built.

| | why not |
|---|---|
| Take room for each small reply, and refuse without it | The refusal takes the reply's place in the queue. And a connection may take two thirds of what is free, so a dozen that never read would have every write's answer refused for everybody |
| Take no calls from a connection that is over its share | Calls already under way still come back, up to 32,768 of them. Each new connection can do that once, so there is no total |
| Close a connection that has read nothing for some seconds | It bounds time and not memory, and a client that reads a byte now and then escapes |
| **Always queue, and past 256 MiB close the connection with the most** | Chosen. Nobody waits or is refused for another's replies, and there is no timer |

A reply is counted from the stream's queue until its bytes are written to the socket. The stream adds sizes up in a
plain field, and touches the shared counters once a turn. The connections are looked through only past the limit.
In both tests at most 256 MiB is now kept, a client that reads is served throughout, and a slow one with 15 MB
waiting gets all of it.

## What it costs

Nothing that we could measure. Three nodes and their load shared four cores, with disks in memory, 2,000 partitions
and runs of 6 s, the two builds in turn. These are microseconds of the nodes' CPU for each write.

| writes a second | before | after |
|---|---|---|
| 2,000, where a batch is mostly one reply | 325, 335, 333, 327 | 327, 325, 334, 335 |
| 30,000 | 46.8, 47.9, 46.8, 46.8 | 47.1, 46.3, 46.5, 48.3 |

## What is left

- Someone who spreads 256 MiB over a thousand connections can make an honest client's burst the largest. That client
  loses its connection, and sends its calls again.
- It needs no attacker, either. One write of 950 KB to a key that 400 connections watched, all reading at once, closed 69 of them.
  With 250 it closed none. A large reply gives its room in the pool back when it is put in a batch, so the pool refused nobody first.
- A queued reply counts as its encoded size and its place in the queue. One of many tiny items takes more than that.
- A stream's message that has not arrived whole, of up to 8 MiB, still counts against nothing.
