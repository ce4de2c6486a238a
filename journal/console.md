# A console that 960 nodes do not feel

A node's clients, votes and beats share one thread, and a local write has 15 ms in all. Whatever the
console does on a node comes out of that. It is also wanted most when nodes are dying.

## Who asks whom

These three were ruled out on paper, and not built:

- **The browser, or one node, asks all 960.** That is 959 TLS connections and as many answers a
  second on one thread.
- **Reports ride on the beats.** The cluster would pay for them while nobody is looking, and a quiet
  cluster is meant to cost nothing.
- **Reports are written to a system partition.** The console would go blind exactly when that
  partition had no quorum.

Instead the asked node asks one delegate in each zone, and each delegate its own zone: 62 questions
for the first node, and 39 for each delegate. A node, a zone and the cluster answer with the same
message, so there is one merge. Nothing runs in the background: a question gathers, the answer is
kept for 400 ms, and connections close when idle. The questions use the client port, so they need no
new frame and cannot queue in front of a vote. The price is that nodes must reach that port.

Delegates are tried in an order that changes site each time, three to a round, 650 ms apart. A zone
whose first three are all silent shows as unreachable for one round, though the rest of it is well.
A silent zone slows every round to about three seconds.

## Rows or columns

The first overview had a message for each node (commit ebba735). I guessed that the gathering would
be the cost, and a cached answer nearly free. It was not: turning 960 small messages into JSON took
5 ms in one piece, for each viewer and each refresh. So the nodes' table now travels in columns.

Measured with 960 real frontends in one process (24 × 10 × 4, stand-in nodes, loopback, no TLS,
release build), as CPU time of the asked node's thread. Each figure is the median of 15 questions on
new connections, for two alternated runs on a heavily loaded machine.

| | JSON | answer from the cache | gather and answer |
|---|---|---|---|
| a message for each node | 124 KB | 4.9, 4.9 ms | 11.2, 12.3 ms |
| columns | 30 KB | 1.9, 2.3 ms | 7.7, 9.7 ms |

A tab asks every 800 ms, so that is about 1% of a core. The gathering comes in 62 small pieces, with
the node's own work between them. The 2 ms is still one piece, at most: open the console on a node
that is not the busiest. It has not been run on a real fleet, nor under load.

## The page

The map is a canvas in three layers, and only the moving one is drawn in every frame. With a made-up
fleet of 960 nodes and 64 moves in each overview, headless Chromium drew 59 frames a second with no
GPU, spent 44 to 50 ms a second in scripts, and held 440 elements.

Screenshots showed what the tests did not:

- The demo's 48 players had "113 partitions". The rest were the directory's and the root, which the
  overview now leaves out.
- A revived zone stayed empty, since its players had fled, and so looked broken. They now go back.
- `local` had a p99 above 100 ms beside a median of 3.4. That is true, and is the few writes that a
  traveller sends before the partition follows. The chart keeps them, and says so.
- At the fleet's rate the list of moves is replaced at each refresh, and no row could be clicked. It
  now holds still under the pointer.

## The demo's link

A link to a node would bring a certificate warning, and would die with that node. Teaching people to
click through warnings, or adding an authority to their trust store, is worse than plain HTTP on
loopback. Loopback is not private, though: other users and any web page can reach it, and the buttons
kill processes. So the demo's process serves the page and wants a key on every question. The key is
random, lasts one run, and is no cluster token: the admin token never reaches the browser.
