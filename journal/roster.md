# A roster of disks

## The problem

A member is a node *with one disk*. A zone of three with a node down can take a partition only if the new group names the silent node too,
and whoever formed the group used the disk that it had last heard from, or else the founding one. If that disk was gone, the node came back as nobody's member.
One more lost disk before the repair then left the partition with no quorum for good, although only one node had ever been faulty at a time.
[`chaos` on one core](starved-nodes.md#4-a-move-can-name-a-disk-that-is-long-gone) found it. The audit now shows it in under a minute: on `95c6c90` its scene `disk-unseen` killed 32 of 48 partitions, and `drained-in` 24 of 24.

## Options

| option | verdict |
|---|---|
| A move waits until it has seen each disk that it names | Built (`230f5af`), and removed. It refused moves into a zone with one node down, and did nothing for remembered disks, creations or drains. |
| Ask the silent node's neighbours | Not built. They may disagree, or have restarted, and a dark zone's witnesses have no neighbour to ask. |
| Put each new disk in the catalog | Not built. It would give one order, but needs the root partition just when the cluster is in trouble, and each new edition makes every node register all its partitions again. |
| Let the node take the seat with whatever disk it has | Unsafe. A new disk cannot know that an earlier one never voted in that seat. |
| **Every node saves a roster, and peers exchange it** | Chosen: `node/src/peers/roster.rs`. |

Only a node says which disk it has. It does so under a number, and if it finds a higher one against another disk of its own, it outbids that.
The number is at least the time, but a wrong clock costs only that round trip. Each frame carries that number and a checksum of the sender's roster, and a peer whose checksum differs is sent the whole.
Founding disks are not listed, so until a disk is replaced this costs two bytes a frame.

Votes do not depend on it. A wrong roster can make a group name a wrong disk, or make a node's frames be ignored until it has outbid.

## Our first version was wrong in four ways

In `2e22946` the roster spoke only for silent nodes, and a frame that had just arrived outweighed it. It passed our five stories and 1,500 seeds.
Someone who had not written it then broke it, and the stories are now `sim/tests/sim/old_news.rs` and `repair.rs`.

- **A paused node wakes to old frames.** The first made the dead disk seem alive, and a creation or a move named it. The audit did the same to real processes with `SIGSTOP`.
- **One late frame made an election swap a good disk for the lost one**, in 35 of 60 schedules.
- **We waited for rosters to be equal**, which that of a zone that speaks but cannot hear never is. Creations hung.
- **A silent member kept a disk that everybody knew was replaced**, since only a disk that was speaking could show another to be gone.

Three of those had one cause: there were two sources for one fact. Since `5f8a564` there is one. A frame from any disk but the roster's is ignored. The roster keeps each node's last four disks, so *replaced* is
something that it knows, and not just a difference that may mean that it is behind. And a leader waits only for neighbours that are up and have news.

The simulator now fails any run in which a move or an election takes in a disk that was replaced over ten seconds before. Seeds 1736 and 2125 fail that on the old code.
**The seeds had been doing it all along:** a partition is lost only if a second disk goes in a narrow window, and we had checked for the loss and not for its cause.

## A second review

- **Every new disk first bid 1**, and its random name broke the tie. A disk that only a paused node had heard then beat its successor in 10 of 20 schedules. Hence the time.
- **A copied folder gave itself up** because both its neighbours had once been started on empty folders, although they were down and might come back on the right ones. It now waits for them.
- A zone with fewer than three nodes left in service was never mended. It now is, on the nodes that are being drained.

About 1,000 random runs that swapped disks to and fro under load found nothing more.

## What is left

A disk that is replaced while its node can reach nobody is unknown until the node is heard. That is a lost disk like any other, and counts against f_d until the repair.

**So is a disk whose node is started on an empty folder by mistake, however briefly.** Its groups replace it even if that node has been stopped again, and the real disk is
no member when it returns. We could ask that the new disk has served first, but it does within milliseconds.

If two live processes claim one node's number with different disks, each outbids the other for as long as both run, about seven times a second. Writes go on, but that node's
partitions are repaired over and over, and stay short of a replica. Each should log a warning, which no test holds. It heals when one is stopped.
