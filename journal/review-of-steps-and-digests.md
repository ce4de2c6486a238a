# A review of the saving in steps, the digests, the births and the ends

Somebody who wrote none of them tried to break four fixes. They found [one bug](pages-kept-for-a-snapshot.md), and no lost write or wrong answer.

## [Saving in steps](saves-that-do-not-fit.md)

No test cut such a replay short, and the simulator's partitions are almost all too small for a step.
`little_room` in the shard's scripts now starts again from each save of a replay, also those between the slots of one record. Each has its pages, and leads to the same states and digest.
We also made every change to a saved page a step, for one run. The 200 seeds with worn disks, the 40 with little memory and the stories in `saving`, `digests` and `unapplied` all passed.

By reading, one call stops making steps once the write backlog is full, and the rest is one save. If that does not fit, the node fails, but the steps before it are kept and the next start has less to do.

## [Digests](each-behind.md)

The simulator now checks that all replicas have one digest after each slot of a generation, in every story and seed. A backup holds no digest, and its format has not changed.

By reading, `lost list` tries every value that any log has for a slot, and a candidate only the one with the highest ballot. They can differ only if every sound holder of a commit is gone, and two other logs disagree,
which takes more failures than the tolerance, in a group of five or more. Such a partition would have no leader, and not be listed as lost. That was not reproduced.

## [Abandoned births](abandoned-births.md), by reading only

The walk sends only `Locate`, which any client may send. It carries no write, and a frozen state stays frozen, so it brings back no refused write and no finished match.
Each walk ends with the registry's last page. While some name keeps failing, walks go on, at pauses that grow to ten minutes.

## [Ends in a lost directory](ends-in-a-lost-directory.md), by reading only

- A name that was used again is safe if any node or backup has its later generation. Both rebuildings take the highest.
- A copy that meets damage while it is read fails the command. Its missing entries are not taken for ends.
- A registry that is half rebuilt has no copy to read, and a tombstone that awaits a restore is no end.

If a name was used again, and only a lagging copy of the directory is left to know of it, it counts as ended and is not reported as lost. Nothing is then left to restore.
