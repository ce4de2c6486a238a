# A registry followed its match onto the disks that were wiped

`a_match_stays_finished_if_only_the_last_replica_of_its_registry_knows` failed once in CI, and then in 58 of 60 runs, twenty at a time: `lost restore` brought the match back.
In 56, the registry had moved to the match's own three nodes. In the other two it had not when the test looked, just before the wipe.

## Cause

Our guess was that a recovery overlooks the old replica of a registry that is in mid-move. That was wrong. A drill on 3b741f4a inspected that replica after the kills, and again before the restore:

| the match's three disks were wiped | runs | the old replica had its copy | the match came back |
|---|---|---|---|
| as soon as the move was declared (once, before it) | 15 | 15 | 0 |
| after the move | 9 | 0 | 9 |
| while the old replica's node was down, and had been replaced | 3 | on its disk, until it started | 3 |

The write that removes the match's entry is the very one that starts the move, so the move raced with the test's look. That look also read the floor, which changes last.
So in the two runs the move most likely ended between the look and the kills. Their disks are gone, so that cannot be proved. The third row is the only other way that we found, and it is a fault of its own:
a former member took the new floor from the directory and dropped its copy, although no later one was left. It cost ordinary partitions their last salvage too.

Reading the recovery showed three more faults, in how it decides that a copy of a registry has once had an entry:

- **It ended a live match.** It took a backup to have read the registry after listing the matches. But a cut lists again, so a match that was born during the backup, and took part in a transfer, was saved without its entry. A last replica that had missed that birth then "proved" its end.
- It passed over a copy that had the backup's version only among the slots that it did not know to be committed.
- It passed over a match whose best image was in a salvage, or in a partial backup.

## Fix

- Requests draw a registry back to its zone, and no further.
- A replica that hears of a floor at second hand keeps its copy, if most of each of that floor's data groups is out of reach. Dropping was only ever tidying, so no proof relies on it.
  We first asked that every data disk be known to be lost (4aeb9403). But the one that is left may be an empty newcomer, and a dark zone's disks are only silent.
- A backup saves its registries last. A recovery goes by the first backup that has both a match and its registry.

That last case showed in `what_was_moving_when_the_zone_went_is_kept_if_any_other_zone_has_it`: `lost list` named a copy that was gone by the salvage, so the backup's older value came back.
Fifteen at a time on four cores, it failed 4 runs of 30 while only lost disks counted, and none of 45 afterwards.

Marking the former member as forked would have kept its copy too. But a stale floor whose disks have been replaced in turn would then raise an alarm that only an operator could end.

**Tests.** That test, without `--no-follow`; `a_last_replica_that_missed_a_birth_during_the_backup_does_not_end_that_match`; `salvages::a_former_member_keeps_its_copy_only_while_the_later_ones_are_out_of_reach`; and one in `backup/saved`.

## What is left

A former member that hears of the floor before it has found the later members silent still dropped its copy, [until later](a-copy-dropped-on-hearsay.md).
A match that finishes in its birth zone leaves no epitaph, so three disks can still hold all that shows its end, as P138 says.
