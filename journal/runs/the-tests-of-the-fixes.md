# The tests of the fixes after `bf22d2d2`

Testers who had not written the fixes tried other forms of each bug on real nodes. The finds below are of `36a5139d`, among forks, feeds, timers, erasure, cut sites and charging. Every control passed. The causes are by reading.

## The cases of the bugs

Each of the 132 scripts that show a bug of `bf22d2d2` ran once, on a release build of `462da2aa`, eight at a time on a busy host.

| verdict | scripts | |
|---|---|---|
| pass | 105 | |
| cannot set up | 5 | They restart a cluster hours later and wait for `status --check`, which now asks for `cluster accept-time`. With that step added, all five pass |
| fail | 22 | Eight at the edge of the fault model, nine under floods, and five waits. They are among the [known issues](../../docs/known-issues.md) |

## Open

All but the third have been mended since: [the erasure](../bugs/an-erasure-beside-a-returning-zone.md), [the wait](../bugs/a-group-that-waited-for-strangers.md) and [the charge](../bugs/a-transaction-that-read-for-free.md).

| what happens | runs | cause | likely fix |
|---|---|---|---|
| `erase` exits with 0 while a given-up zone has the values. It is back but cut off, or returned under 2 s ago | 2 of 2 each | `forks::of_names` sees only the forks that are judged and counted | Ask each node that answers for its records of those names, and fail on an older generation |
| `keyspace alter --feed` times out for a keyspace with f_d = 2, beside two dead nodes and a leaderless `local` partition. `bf22d2d2` does not | 3 of 3 | `may_follow_silent` reads a count of all keyspaces | Count by keyspace |
| It also times out beside a node that answers clients and hears no peer, as in `bf22d2d2` | 1 of 1 | `first_obstacle` waits for every node that answers | Count one that no peer hears as silent |
| A player that hangs up on a transaction or a trade is not charged for 900 KB that it read | 2 of 2 | Those are charged in `Caller::reply`, which a hang-up never reaches | Charge them where reads are charged |

A worker also got cancelled timers after a node had thawed, in 4 runs of 5. That is mended: `462da2aa` gave none in 3 runs.

One lead is not traced: in 2 runs of 10, a partition with f_d = 0 gave its feed nothing for over 6 s after its node's restart.

## What held

- No old request ID undid an erasure: puts, trades with either decider, absent, retired and reused names, and matches.
- Groups that were added under freezes, cuts, kills and moves got every acknowledged write, with its author. No timer was lost or early.
- An old edition's records came before the new one's beside dead nodes.
- `cluster remove` refused throughout the return of a zone with forks.
- With its only seed at a cut site, each of 19 commands worked.

## Not tried

Old disks and their keepers, `vouch`, members that are being filled, the heirs of `can-stop`, and a late receipt after a change of leader.

## What the fixes may cost

In `peak` [none of this shows](../distinct-blocks.md#the-problem). Timers, feeds and watches have not been timed.

- Every write carries its author to the leader.
- Timers, feeds and watchers that lag need a round with a quorum.
- A delete saves its whole leaf, and a deadline has 8 more bytes.
- A request ID takes a system call.
- A player's step of a watch ends at 16 KiB, and a node of 512 MiB has a cache of 48 MiB.
