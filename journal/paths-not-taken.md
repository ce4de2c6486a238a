# Code that is kept but not shipped

These designs were built, and are not in the product. Their commits are in main's history, as the further parents of merges that take none of their changes.

| last commit | design | why it is not shipped |
|---|---|---|
| `135f7397` | [A node for each core](every-core.md) | It is not whole: each core takes the whole memory budget, and the SDKs cannot address one |
| `54432db2` | [One measure of pressure](pressure.md), with fixed shares | It lost partitions in `chaos`, and was not tried again after the later changes to starved nodes |
| `14bf0eb8` | [Short turns in an outage, and an earlier cohort](one-promise.md) | It gains in the simulator, but [lost later](idle-partitions.md#what-failed) |
| `db324ea8` | No hints for a new disk | It was never timed |
| `ccba71db` | Sharing a busy partition's configurations | It was never merged, and has no figures on today's code |
| `2a321483` | [A sender that grants itself what it sends](granted-snapshots.md), and a switch for fewer handoffs | The first gained nothing. The second gave the best later p99, in one run |
| `ba6b54f1` | Joining all nodes' revocations when the directory is rebuilt | A rebuild already needs every node, and takes the newest catalog |
| `78460845` | [Three mistakes in restores](editions.md) | They are there to be caught |
| `08e51c4e`, `d036625d` | Switches for [parting](parting.md) and for [waves](waves.md) | They are for measuring |
| `4cff5549` | A thread that submits what the node reaps, and switches for appends | A ring blocks its caller on ext4 with a journal |
| `8df02395`, and `e641e0a2` with switches | [A window that grows slowly](slow-spells.md) | A stock of blank segments took its place |
| `c566cda5`, `210b5ada`, `78227a56` | Probes for [idle partitions](idle-partitions.md#what-failed) | They are for measuring |
| `730dfc6e` | Probes and switches for [a full node's turns](a-stadium.md) | They are for measuring |
| `7d5a0f4b`, `5cb21598` | Two threads for servers' connections, relief during storms, tapered stripes, a spin at the join, early helpers and unzeroed buffers, for [a crowd's arrival](a-crowd-arrives.md) | None showed a clear gain |
| `86351d80`, `30644f6d` | [An encoder with fewer copies, and rarer collection of garbage](cheaper-writes.md) | The first gained nothing, and the second fails a test of the storage |
| `3caf48c4`, `2320fec8` | [Shorter quanta in an outage](after-the-first-second.md), and probes | They gained nothing in the city |
| `6c0ca8c6` | Switches for [an outage's refills, quanta and windows](spaced-refills.md) | They are for measuring |
| `65b2dbcc`, `060a364a` | [No line for a trade that meets several crowds, and preparing during the read of the decider](shops.md#two-changes-that-were-not-taken) | Neither was measured alone |
| `a1e925c1`, `8b2a3b57` | Bounds on [the log's bytes and trips](runs/peak-at-cdc00dce.md), and [further options for the guided build](code-order.md) | The first are for measuring, and the second gained under 1% |
| `daf96151`, `adc4b90e` | [A window that ignores late wake-ups, and a first creation that goes alone](runs/the-gate-for-the-fleet.md) | The first gained nothing, and the second was never built |
