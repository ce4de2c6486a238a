# Two things that are refused, and no longer judged

Nine mechanisms judged old disks, and each fix had left a narrower bug. These two were closed by deleting what allowed them.

## Disks with no tie

A disk that only `559070fa` or an earlier release has run does not say which founding it is of. A *probation* let its node find out from keepers and peers.
Volumes of an earlier cluster that were each other's keepers passed it, and replaced confirmed writes. Sound ones waited for a dead keeper.

No rule can do better, since a whole earlier cluster agrees with itself. So every such disk is refused, until an operator runs `edgeward disk tie`.
That costs one command for each disk in an upgrade that skips `871cc16f`. It removed the probation, one way to lose data and two hangs.

`disk adopt` used to be that step. But it also vouches that the disk is the latest, which an upgrade must not. The archives of released disks include a snapshot that is still found to be old after it has been tied.

## An adoption for the next start

`disk adopt` on a stopped node left a word in the host's memory for an hour, so a snapshot of that memory could use it again. It now works only on a running node, which has also listened to its peers for 2 s.

So the command now often comes while a node is starting. A start used to empty the letterbox, which the command took for a yes. The start now sends the word back, and the command gives it again.
It does not test the folder's lock first, which could make a node that is just starting fail. So for a stopped node it fails only after its ten seconds.
