# Nodes that had time again went on refusing for a few repairs

It cost availability. Nothing was lost, and nothing wrong was answered.

**How it showed.** In seeds 300039246 and 300039268 of `b41a581b`, the nodes refused requests as `overloaded` for 20 s after the last of them had been short of CPU.

**Cause.** Most nodes had been starved, and a zone had lost its disks. So they [put repairs first](../../docs/internals/flow-control.md#rationing), and kept each other doing so. Two limits should have ended that.

- A repair that has not advanced for 10 s stops counting on a node that has time. But the registries were repairing abandoned births, one every few seconds, and each was an advance.
- With at most 32 replicas to repair, a node gives way only for 10 s after a shortage. But it took its timeout margin for the sign of one, and after bad starving that takes up to a minute to fade.

**Fix.** Those 10 s also count from the last delay: the node's own last pause, or the last late answers of most of its peers. The margins stay, so one more pause puts repairs first again at once.

**Tests.** `starvation::a_few_repairs_that_go_on_turn_no_client_away_while_the_margins_fade` fails without it. With this change alone, both seeds run as before until 10 s after the starving, and then pass, histories included.

**Cost.** Nodes that have been on time for 10 s only because they refused their clients now let them in, and may be late once more before they refuse again.
A node with more than 32 replicas to repair gives way for as long as before, since [those repairs need the time](repairs-that-waited-for-surveys.md).
