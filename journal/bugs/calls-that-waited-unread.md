# Calls that waited unread behind long turns

**How it showed.** A node that had been frozen [for 4 s](../runs/the-check-of-b41a581b.md#late-answers-from-a-node-that-had-been-frozen), or [for 22 s](disks-that-stall-by-turns.md#a-call-behind-a-flood), answered over a second late.

**Cause.** In the first case its peers' logs show two turns of up to 0.6 and 0.3 s. But two of the late calls had timeouts of 3 ms, were nine apart on their socket, and were answered 0.2 and 0.3 s after those turns. So we infer that they had yet to be read.
Connections share the node's thread, and a turn left them only a few rounds of the scheduler, however long it had taken. In a round a WebSocket passes on one message, and a gRPC stream cannot have its window refilled.
The input that a node read in a second therefore fell with the length of its turns. The earlier attempts had raised what one round may read, and not the number of rounds.

**Fix.** Before a turn that is 20 ms late or more, the driver takes an *intermission*: it yields to the connections for as long as clients with a token make progress, and at most for a quarter of the lateness, or 100 ms.
After half a megabyte it also waits up to 4 ms for a client to refill its window. Strangers earn no time. A node with `--io-threads` needs none of this.

**Tests.** `websocket::calls_that_wait_in_a_socket_are_answered_on_time_although_the_turns_are_long` and `silence::a_call_behind_a_flood_is_answered_on_time_although_the_turns_are_long`, of the frontend. Both fail without the intermission.
A unit test has its bounds. Those two play the driver's part, so `hostile::a_thawed_node_needs_few_turns_for_the_calls_that_wait_in_a_socket` freezes a real node, and counts its turns.

The second replaces the expected failure, with the same flood, turns and limit. That one played the driver's loop itself, so no change to the driver could reach it. With the intermission added to that loop it passed, three times of three.
But it then needed the machine to move 24 MB in a second, so its replacement stops the clock between turns.

We also ran the audit's `freeze` for 90 s on each of two seeds, with all ten nodes of a debug build on one core of a busy machine. Each column is of over 140,000 answers.

| answers that were late by | before | after |
|---|--:|--:|
| over 1 s | 15 | 0 |
| over 0.5 s | 39 | 9 |
| over 0.15 s | 1,537 | 1,880 |
| the most | 1.47 s | 0.68 s |

**Cost.** A node whose turns are late, and whose clients flood it, gives them up to a fifth of its thread that elections and repairs had before. Its peers hear it up to 100 ms later. A node that is on time pays one counter for each read.
A review put four nodes and twelve busy processes on one core, flooded three of the nodes through 36 WebSockets, and killed the fourth. With `--repair-after-s 5`, 3,000 partitions were whole after 13 and 14 s, against 11 and 12 s without the intermission.
No other write failed, at most one node was suspected in a run either way, and none needed 60 MB.

## What is left

On a busy host, [a later check](../runs/the-check-of-88e100c7.md#late-answers) still had answers up to 1.31 s late from a node that had just been frozen. No test shows that.

A node that has too little of a core still answers late: `overload::known_issues`. Two things are mixed in that.

**No fix is possible** for a process that does not run. If it is off the core for a second longer than a call has left, its answer is a second late whatever it does. The same holds for a call
that is behind more bytes than the node can read in that time. The SDKs end such a call at its deadline.

**Background work** makes it worse. In that story a turn of a second has about 8 ms of input, 14 ms of background work and 7 ms of output. These attempts failed. Each has the worst lateness on four seeds, where the limit is 1 s.

| change | late by |
|---|---|
| none | 2.7 to 3.2 s |
| at most 2 ms of peers' frames in a turn | 2.1 to 2.3 s |
| a node short of CPU patrols 64 partitions a second, and not 2,048 | 2.3 to 3.1 s |
| that, and its placement, checkpoints, timers and sweeps give way to clients, except a sweep after a failure | 1.9 to 2.3 s |
| the same, and they take one step in a turn | 1.4 to 1.9 s |
| the same, also for a sweep after a failure | 0 to 0.5 s |

The last passes, and we did not keep it. That sweep finds the partitions that have lost a leader or a disk, and at 16 partitions a turn two seeds had some at risk for 5 and 13 s, where none had been. A late answer costs less than a late repair.

The simulator overstates the lateness, since its stopwatch stands still while others have the core, and the server's does not. With one that went on, the story was 1.8 to 1.9 s late, and still failed.

### Answers first, and earlier timeouts

We printed each late answer with its turn. Most were late by about two turns of 0.5 to 1.4 s: one in the socket, and the one that answered them. [This attempt](calls-that-waited-unread.patch) went at both, with no limit on any class of work:

- A node that has been late twice fails a client's call as soon as its next two turns would outlast the timeout.
- A starved turn that has answers to send leaves out its background work, unless a repair is urgent. Only one or three in a row may.

| | this story, four seeds: late by | the long dip, 48 seeds: those with unanswered calls | its worst lateness |
|---|---|--:|--:|
| before | 1.8 to 2.6 s | 5 | 3.4 s |
| earlier timeouts | 1.7 to 2.6 s | 4 | 2.9 s |
| and one turn left out | 1.3 to 1.7 s | 1 | 2.3 s |
| and three | 1.4 to 1.8 s | 2 | 2.2 s |

It helps, and fails about as many requests. But neither story passes: a turn's input alone takes most of a second. We did not merge it, since it halves the turns in which a starved node looks for failures, and we had not measured what that costs its repairs.
