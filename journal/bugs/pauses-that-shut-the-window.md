# The window turned a machine's pauses into failures

**Found** by runs of the whole fleet. Three quarters of one run's 673,835 failures were at the hot partition, as `overloaded`, while its site's nodes used a fifth of their cores.
At eleven of the twelve worst sites, the longest stage of the p99 was the wait for credit.

**Cause.** A stream's window was 40 divided by its node's longest delay, whatever caused that. A hypervisor's pauses of 60 ms left room for about 4,000 calls a second, and the busiest stream needs 16,000.
The client gives partitions turns, so the busiest partition bore all of the shortage.

**Fix.** While the node's thread has CPU to spare, a stream keeps a window for the rate at which it is answered. [The decision](../a-delay-is-no-load.md) has the figures, and what is left.

**Test.** `a_delay_holds_a_stream_back_only_if_its_node_is_full_or_stalled_or_refuses_its_calls` in `crates/flow/src/credit.rs`.
