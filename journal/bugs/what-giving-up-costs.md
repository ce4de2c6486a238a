# Three more things that giving up costs

The fault model lists each as a limit. These are their proofs. None has had a second reader.

## A zone that is only cut off confirms writes

Zone Z is cut off, and a client there writes.

1. The operator waits, and the links return.
2. The operator gives Z up, and restores its partitions elsewhere.

Z's nodes get the same messages in both, which is none. In the first they must confirm (P37), so they do in the second.
The other zones have the mirror of this: a Z that is destroyed and one that is cut off send the same, and P96 has them restore in the first.

One side would have to refuse in both. If that is the recovery, no lost zone is ever restored. If it is Z, it needs a lease: a cut that outlasts the lease stops the zone, and a recovery waits for it to end.
No length serves both, since a cut may last hours and a recovery is meant to take seconds. So the writes are kept as forks, and `status --check` fails until they are saved. The case is `given-up-writes`.

## A partition goes back alone

After a backup, Ada gives Bob her sword, and the operator restores only Ada. Her backup has the sword and Bob has it now, so no state with her as she was and him as he is has one sword. This is no matter of what a node can tell: the state that was asked for does not exist.
The command refuses, and names Bob. With `--accept-loss` it does what was asked. A keyspace outside the cut, or a backup that is no cut, is the same request on a larger scale.
A last replica that lags is [the lost part of a trade](half-a-trade-after-a-loss.md#the-proof), with the replica in place of the backup.

## What the last copy brings back

**A match.** [Its proof](what-a-lost-zone-takes.md#the-end-of-a-match) has a match that ends during a cut in one history, and lives in the other. To refuse in both is to leave every backed-up match of a lost zone closed until its lifetime is over.
That loses the matches that were live, which are nearly all of them, to spare the few that had just ended. The command says of each that it may have finished.

**A deposed leader's writes.** A group has members A, B and C. B and C lose their disks. A's log ends in a write that it proposed as leader.

1. B accepted it, and A confirmed it.
2. A was cut off first, and B and C elected a leader that overruled it.

A logs a commit only with its next slot, so its disk is the same in both. Dropping the write loses a confirmed one in the first, and keeping it revives an overruled one in the second.
Even syncing each commit before the answer would not do, since the last disk may be a follower's, which hears of a commit only after the client has.
To refuse in both leaves the partition closed for good. Its client was told that the outcome was unknown in the second, so keeping it is the lesser harm. The command prints the version at which the doubt begins.
