# One thread, a log thread, and a short nap

**Partly overturned.** The fixed window is gone, and its figures here were measured with a bug that made a node miss turns. See
[batching by need](batching-by-need.md).

**Problem.** At the fleet's load a node takes about 2,000 client operations a second, too few for batches to form by
themselves. A profile of nine such nodes had 56% of the CPU in the kernel, a third of all of it in the scheduler's switch and
wake-up paths, and no function of ours above 0.7%. The cost is waking up, not working.

**The shape.** The node, its sockets, TLS and clients share one thread. The node's task goes to the back of that thread's queue
before each turn, so everything that one `epoll` call brought shares one flush. Each peer and lane has one connection, used
both ways, so that TCP's acknowledgements can ride on answers. Only the disk has threads of its own.

**How it was measured.** `peak` cut down to one zone of 3 nodes and 1,250 partitions, at the city's load per node (2,778
writes/s, as many reads), 2 ms links, 6 s. The machine was shared and between 70% and 98% busy. A starved node batches by itself,
so one configuration cost from 160 to 480 µs per write depending on the neighbours, and runs made one after another said nothing.
So all variants ran *at the same moment*. Trust a column, and do not compare columns. Cells are server CPU per write in µs / write p50 in ms.

| machine idle | 2% | 13% | 13% | 30%, first window |
|---|---|---|---|---|
| one thread, flush at once | 299 / 9.7 | 323 / 8.8 | 341 / 8.3 | 481 / 6.1 |
| window of 250 µs | 306 / 9.3 | 340 / 8.8 | 333 / 8.0 | 489 / 6.1 |
| window of 500 µs | 267 / 9.9 | 313 / 9.3 | 306 / 8.0 | 426 / 6.5 |
| **window of 1,000 µs** | 245 / 10.4 | 270 / 9.7 | 235 / 9.4 | 332 / 7.2 |
| sync on the node's thread | 196 / 14.6 | 205 / 11.7 | 221 / 10.6 | 317 / 7.2 |
| two I/O threads | 277 / 17.7 | 532 / 7.9 | 464 / 8.0 | 806 / 6.1 |

The p99s were the neighbours' (15 to 477 ms), and are left out. So are five rounds on a machine just as busy or busier: two with the
first window, in which 500 µs saved nothing, and three on a saturated machine, in which runs fell up to seconds behind.

**I/O threads** cost 36% to 68% more CPU here, unless the machine was saturated, so the default is none. They are for a node
whose thread is full.

**The window** is a nap: the whole thread sleeps, deaf to its sockets, because a flush that is merely put off still lets every
packet wake the thread. A node whose turns are more than two windows apart takes none. 500 µs saved 3% to 11% for at most
half a millisecond, and was the first default. 1,000 µs saved 16% to 31% for about one, and is the default since commit 1dc46af,
which also puts the windows of nodes that share a machine out of step.

**Syncing on the node's thread** (commit 4de02e9) saved the most, about 35%: two wake-ups fewer per sync, and the sync is a nap
of its own. But reads and votes then wait for the disk too, which added 1 to 5 ms at p50, and a node with a stalled disk could
neither refuse its clients nor say what is wrong. Latency comes first, so it was removed. It is the first thing to try again on
disks that nobody shares.

**Wrong guesses.** We expected 250 µs to merge two or three inputs, and it saved nothing. The first window also let the release of
a delayed frame start a turn, which we took for the reason; holding turns back strictly changed little. The likelier reason is
that injected delay already gathers traffic onto 250 µs ticks, so on real links a short window may be worth more than it is here.
