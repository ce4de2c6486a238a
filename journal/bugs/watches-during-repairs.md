# Watches stood still while repairs came first

**How it showed.** [A review](repairs-first-for-ever.md#the-rest-of-the-review) noted it as a cost, but it breaks P60. A node that [put repairs first](../../docs/internals/flow-control.md#repairs-first) refused the steps of watches.
The SDKs retry those without a word, so a watch got no change, no progress mark and no error for as long as that lasted.

**Cause.** A step was taken for work like any other. But it waits for five seconds and asks no follower, whereas one that is refused comes again four to eight times a second.

**Fix.** Such a node lets steps in. It serves those that it leads, and passes the others to the leader that it knows of, if that is up. It searches only for a partition of which it knows nothing.
It refuses the rest as before, so that no watch starts an election or has a search repeated.

**Tests.** In the simulator's `rations`, `a_watch_gets_its_marks_while_repairs_come_first`, and `a_watch_starts_no_election_while_repairs_come_first`, which fails if steps are routed as usual.

**Cost.** Each watched partition commits one small command a minute to keep its changes, and a watcher that is behind is sent them. Both now also happen during repairs.

## Runs

Each pair is `chaos` with seed 7005, side by side on one core each, with the disks in memory. They are **test builds**, which are much slower than a release, and we ran each once.

| load | | without the fix | with it |
|---|---|---|---|
| three tenths of the partitions and rates, for 480 s | unavailable afterwards, and violations | 0 | 0 |
| | time for which logs named the first 16 lost disks, added up | 325 s | 277 s |
| all of it, for 420 s | unavailable afterwards | **26** | **46** |

The first pair also had [the fix for new partitions](stalled-repair-begun-again.md). The second was far beyond what such a build can repair, and [such counts vary widely](repairs-first.md#runs), so it shows little either way.
A release build on one core was not run with this fix.

## What is left

The second and the last of these [have since been fixed](late-idle-elections.md), but for the slowest nodes.

- **While repairs come first, an idle partition elects only once its leader has been silent for 20 s** (P45), and its watches get no marks until then (P60). Those elections [were over half of a starved core's](repairs-first.md#the-second-attempt),
  and every partition of `chaos` is watched. To hold them on time would risk the partitions that have lost a disk, so we did not try.
- **Nodes that are late for every turn** take [seconds to find a leader down](never-judging.md), and an idle partition's wait begins only then. With turns 100, 300 and 600 ms apart, the last of 30 had a leader after 12, 13 and 15 s (P45).

By reading, a watch also waits until repairs no longer come first if its node is no member of the partition and knows only of a leader that is down.
