# A restart under fast clocks deleted keys

**Found** by a tester, on real nodes. The fault model had called it a limit.

## How it showed

Keys and whole partitions with a day to live were gone within seconds, in three ways:

- Every process restarted while two of three zones' clocks were a week ahead.
- Only those two zones restarted, while the third was cut off.
- Nothing restarted, and two zones' clocks gained 50 s every 3 s.

## Cause

A node that heard no running peer for 10 s took the clocks on trust, and so did a node that was alone. Each step was measured from the last one.

## Fix

Neither is trusted now, and all steps are measured from one anchor, which follows the agreed time by a thousandth of what passes.
[An outage that no node has counted](../uncounted-outages.md) has the design, and what it costs.

## Tests

The stories of `outages`, the unit tests of `agreed_time`, the store's `spells`, and `after_an_outage_new_keys_and_timers_end_unaided_and_old_ones_wait` on real nodes.
The seeds now fail if any node has an agreed time that is over a minute ahead, and not only one that had the right time before.

Three tests demanded the trust, and were replaced: a cluster that was off, a node that is alone, and two zones that start beside one that kept running.
