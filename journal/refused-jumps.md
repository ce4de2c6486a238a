# Jumps of most clocks are refused

## The problem

On `871cc16f`, two of three zones' clocks ran a week ahead for 15 s. A key with a day to live was deleted in the third, whose clocks were right.
The agreed time followed any majority, although every node's monotonic clock showed that no week had passed.

## The rule

Wall clocks move the agreed time by a minute at most from what monotonic clocks have counted, unless an operator accepts more.
A minute is what a request ID may be ahead, so no followed step refuses a write. The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Follow slowly | It still reaches the wrong time, and a true correction of a day takes weeks. |
| Refuse only jumps ahead | A jump back would be followed, and its correction refused. A time to live that was set in between ends early. |
| Lose the agreed time while the clocks dispute it | Writes go on whoever is right. But nothing expires, and fast clocks turn tokens away, in the case that matters most. |
| Record the operator's word in the catalog | It needs a quorum, a write whose ID comes from the disputed time, and a level. |
| **Hold the time, and tell each node** | Chosen. Nothing new is stored or sent between nodes, so it needs no level, and a node of `871cc16f` merely goes on following. |

The command sends its own machine's time, and a node follows only clocks that agree with that. So a slip during a real fault accepts nothing.

## What the rule would have broken

| case | answer |
|---|---|
| A machine is suspended, and its monotonic clock stops | The node now counts by `CLOCK_BOOTTIME`, so that a suspension is a pause. No test suspends a machine. |
| A virtual machine is frozen, and all its clocks stop | It follows most zones' *agreed* times, if their wall clocks also say that it is wrong. |
| Two zones restart with fast clocks, and the third takes itself for such a machine | Our first design had this fault. A peer now counts only if its own time has not jumped for as long as the step, which replies already said. |
| Two zones restart during a jump, and hear each other first | A node whose disk is over a minute behind the clocks waits until all that it polls have answered, or for 10 s. One agreed time among them wins. |
| Machines boot with clocks in the past, and their time service then corrects them | That correction would be refused, and every write with it. So clocks that are behind the disks give no agreed time at all. |
| `edgeward dev` sleeps in a laptop's virtual machine | A node that is alone follows its clock. |

## What no node can tell

A cluster that was off for a week, and one that was off for a second while most clocks jumped a week, have the same disks, clocks and messages.
The first must expire its keys, so both do. The same holds for most zones that start while cut off from the rest. The rest refuses to follow them until the length of the jump has passed.

Steps of under a minute are followed, since that is how a time service corrects drift. Many of them add up.

## Tests

Two thirds of the simulator's far jumps now strike all but a node or a zone, and a check fails any run in which a node leaves the right time.
Stories and process tests of a time that has jumped now accept the jump first, and expect what they did before.
