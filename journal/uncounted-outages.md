# An outage that no node has counted

## The problem

A cluster that was off for a week, and one that restarted while most clocks jumped a week, have the same disks, clocks and messages.
[The last design](refused-jumps.md) expired keys in both, and so [lost them](bugs/a-restart-under-fast-clocks.md) in the second.
Waiting in both loses nothing. But an honest outage is by far the likelier, and the cluster must be usable after it with no command.

## The options

They were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| Keep the counted time as the agreed one, as running nodes do | New IDs are from the future, and new timers late. Accepting the time ends every new time to live early by the outage |
| Follow the clocks, and hold back old deadlines | Each place that ends something would need its own rule: matches, tombstones, markers, receipts and revocations |
| Have no agreed time, as a zone that restarts cut off | All those places are safe already. But no new time to live ends, new timers are late, results pile up, and an expired token is never told so |
| **The same, and go by the clocks for whatever can be undone** | Chosen |

## The design

Most zones *vouch* for a time. Tokens, the bound on IDs and the forgetting of results go by it. A result still stays until its leader has counted a result time.

A new deadline has two times: by the clocks, and by the time reached. It ends when both have come. Either alone was thought through first, and fails:

- By the clocks alone, a second restart under wrong clocks ends it early.
- By the time reached alone, it ends early when a zone returns that ran for longer, since all nodes take the latest time that they hear of.

A timer's key has only the caller's time. So the state notes, by version, how far the time reached lagged when timers were set, and a search subtracts that.
A caller whose clock is over a minute behind the nodes' gets no lag, since the nodes may be the wrong ones.
Counting in the leader's memory needs no level, but every move would start each delay again.

Most outages need none of this. A node notes the time in its host's memory, as an offset from the boot clock, so a stop of any length is counted if one host stays up.

## Cost

- After every host has rebooted and over a minute has passed, `status --check` fails until `accept-time`. Earlier expiries and timers, and all matches, are late by the outage. Deleted partitions are not freed, and restores wait.
- A time to live that was set meanwhile starts again at that command.
- A deadline takes 8 more bytes in memory, and a state has one more pointer.
- New deadlines and timers need level 5.
- A lone node that is frozen with its clocks, as in a laptop's virtual machine, has such an outage too.

## What a tester found in it

- A state kept its lags after `accept-time`, until its next command. A later restart under fast clocks then brought a timer forward by the first outage. Such a state now asks for a tick, as one with a provisional deadline does.
- A revocation was dropped by the vouched time, so a revoked token worked again once the clocks were mended. Revocations and retired keys now go by a time that has surely come.
- A feed's records bear the vouched time, and a rewind stopped at the first that was dated after its moment.

## What is left

A timer or a match whose request has no ID is dated by the vouched time. If that proves to be fast, it is late by as much. Refusing them would break HTTP callers after every honest outage.

A state keeps eight lags, and each timer of a caller whose clock is over a minute slow takes two. Others' timers there are then late by the outage.
A restart moves a node's anchor, so each roll of the whole cluster allows one more minute of steps. So does each whole restart after a reboot.
A search for new timers passes at most 1,024 old ones of a partition that fall among them.
