# A backup took a final deadline for a provisional one

**Found** by the audit's `no-agreed-time`, once: a restored ledger matched no state that it had had.

## How it showed

The log's figures explain it. The backup began while a zone was cut off with clocks ten minutes slow, and its leader got the agreed time just after the backup's first page.
A key was then put with 1.5 s to live. Its restored copy had ten minutes and two seconds. No write was lost.

## Cause

A partition of several pages is scanned beside a watch, and a change did not say whether its deadline was provisional.
So if the leader had no agreed time at the first page or the last, every deadline in the changes was taken for one, with what it had left by that guess.
By reading, the reverse could lose a key: a deadline that a slow clock set between those two pages was taken as final.

## Fix

From level 5 a change has the time to live of a provisional deadline, and the backup copies that. Leaders then give no guess.

## Tests

`a_backup_from_a_leader_with_no_agreed_time_keeps_a_final_deadline_as_it_is`, on real nodes, and the store's `a_change_says_whether_its_deadline_is_provisional`.

## Cost

A new field in `Edit`, which is set only for such a put.
