# A restore while most clocks were ahead

**How it showed.** A review asked what happens if a partition is restored, or written off, while most zones' clocks are ahead. Once they are corrected it refuses every write as
`request_id_expired`, until the wrong time has come. The documents warned of that, but they also promise that writes resume.

**Cause.** A restore refuses every ID from before the agreed time, for good, and nothing compared that time with a clock outside the cluster.

**Fix.** `restore`, `lost restore` and the import of an issued name compare the agreed time with their own machine's before they begin, and refuse if it is over a minute ahead.

**Test.** `clocks::nothing_is_restored_or_given_up_while_the_agreed_time_is_ahead_of_the_operators`, with processes.

**Cost.** An operator whose clock is over a minute behind must correct it first. A restore or an import reads one more page of the directory.

## When the operator's clock is wrong too

That check does not help if the operator's clock is as wrong as the cluster's, if the clocks jump during a run, or for a caller of the cluster service's own methods. A lead of under a minute passes it.

**Cause.** One range stood for two things: the IDs that may have been applied, and all others from before the restore. Only the first must be refused whatever the clocks do. Backups passed the whole range on.

**Fix.** The time of the restore is now kept apart from the ranges, and is in no backup. When a command brings an agreed time that is over a second before it, it moves back to a second before that time.
So the first new write is taken, and an attempt from before the correction is still refused. Every ID that the partition has applied, or that its backup shows, is in the ranges, and stays refused.

If the clocks were right at the restore and most zones' then go behind, the bound moves back too. That lets in IDs which neither the partition nor its backup has seen, and each applies once.
One of them may have been applied, after the backup, in the cluster or keyspace that the backup came from. The restored partition has no trace of that write.

**Tests.** `a_partition_that_was_restored_under_fast_clocks_takes_writes_once_they_are_corrected`, in the store and with processes, and `no_write_from_before_a_restore_applies_again_wherever_the_clocks_go`.

**Cost.** 8 bytes in each replica that was restored, and 1 to 6 in each descriptor. The disk and wire formats change. The first write after the correction is refused if its ID is over a second old when it reaches the leader,
and until then `Outcome` calls new IDs expired.

## What is left

A partition that is *written off* under fast clocks still refuses writes until the wrong time has come. Its lost generation had the same name, and may have applied any ID. The same holds for a match that is restored
where there is no trace of it, since one that has finished leaves none. No fix is possible in the partition.
Take two histories. In one the clocks are a day ahead at the write-off, are corrected, and a new ID arrives. In the other they are right, are then set a day back, and the retry of a day-old write arrives,
which only the lost disks knew of. The partition gets the same commands in both. It must take the first write, and must never apply the second again, so it refuses both.

`stages::known_issues`, in the store's tests, shows the first history, and the test beside it the second.

Knowing which history it is would not help, whether from monotonic clocks or from an operator. While the agreed time was a day ahead, the lost generation took any ID up to that time, from any client whose clock was ahead by less than a day.
So for each ID in that day there is a first history in which it was applied and acknowledged after the backup, and only the lost disks knew. A copy of that request may still arrive, and would apply again after later writes. Refusing is the only answer that is right in all of them.

Checked by a model that did not write it: the proof holds for today's requests, but overlooks that an SDK could send the generation that it had seen before it drew an ID, which would show that the lost one never applied it.

The bound rests on no time that is not agreed: a node that has none refuses to write off, and a leader that has none refuses to restore. The keys can be read meanwhile, and exported to another keyspace that takes writes at once.
