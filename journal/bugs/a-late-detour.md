# A write gave up before a late detour was found

**Who found it.** [A check of the promises](../runs/the-check-of-88e100c7.md#a-write-that-failed-as-a-link-was-cut).

**How it showed.** As a link was cut, a write that had 20 s failed after 1.4 s. In the simulator, with relays that get one turn a second, two such writes of five failed after 5 and 10 s.

**Cause.** A request waited only a second for a partition whose members all seemed down. Agreeing on a detour takes several passes through the relay.

**Fix.** While every node of another zone that it hears is short of CPU, a node lets such a request wait for seven eighths of its timeout.

**Test.** `bad_links::a_write_that_has_the_time_waits_for_a_way_round_that_is_short_of_cpu`.

**Cost.** Among starved zones, a request for one that really is dark is refused later.

## What is left

A write took 9 to 18 s through such relays, and over 20 after an unrelated change. The path was given up before each next frame, until the peer had earned a margin of its own.
A peer now takes on the margin of the node that it is heard through, and the same ten writes take 6 to 7 s. So one that has 2 s still times out: `bad_links::known_issues`. Its two passes through the relay alone can take that long.
