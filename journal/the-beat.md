# The beat

This changes the naps of [batching by need](batching-by-need.md).

## The problem

Naps held a leader's thread at 60% of a core, so every saving in the code was spent on more turns. The 18 leaders of `peak` alone then cost 216 µs a write, against a target of 230 for everything.
A nap also counted from the end of its turn, so the slowest node had the longest rounds.

## The options

`4cff5549` has each behind a switch that turns during a run. This is one run of `peak` with a guided build, on a virtual machine of 32 cores that ran nothing else. Each option had five slots of 0.8 s, in random order.
The p99 is the median slot's. Some leaders were on spare nodes in this run, which adds about 25 µs to every row.

| | p50 / p99 of `local` writes, ms | CPU a write, µs | a leader's round, µs |
|---|---|--:|--:|
| no naps | 7.67 / 11.4 | 352 | 175 |
| naps from the end of a turn, to hold 60% | 8.28 / 11.2 | 292 | 502 |
| a beat from the start of a turn, to hold 60% | 8.12 / 10.9 | 296 | 488 |
| a fixed beat of 500 µs | 8.12 / 11.2 | 278 | 627 |
| **that, and the nap sets no second timer** | 8.07 / 10.7 | 264 | 617 |
| that, and sockets unread when it wakes to send a delayed frame | 8.22 / 10.5 | 257 | 626 |
| the same, ending on the ticks of injected delay | 8.18 / 11.8 | 255 | 645 |
| the same at 400 µs, with no ticks | 8.07 / 11.6 | 288 | 520 |
| at 650 µs | 8.43 / 11.2 | 244 | 767 |
| with its length set to hold 45% | 8.47 / 12.6 | 253 | 592 |

A round is longer than its beat, since the sockets are read before the turn begins. The last row met a slow spell of the disk.

## The choice

- **Turns begin at least a beat apart.** Alone that gains about 0.15 ms, and no CPU. An earlier trial of whole runs could not see it.
- **The sleep itself wakes the node's task.** A nap used to set a `timerfd` for the same moment, which cost 14 µs a write on a virtual machine. The timer is now a backstop 2 ms later, for a thread whose connections never let it sleep. One setting serves several naps.
- **The beat grows while the thread would be busy without it.** A lower limit such as 45% would give `quiet-zone` a beat, since its threads run for about that long with none. So the limit is still 60% with no beat, and falls to 35% at the longest, by what such a beat saves.
  The city's leaders need 78% with no naps, and go to the longest beat. A node that can do without has none.

We did not keep the ticks or the unread sockets. They change only a node that injects delay, and gain no more than a longer beat does.

## What it costs

A node that would run for just over 60% now gets the whole beat, where it had short naps. That is up to half a millisecond for a write.
