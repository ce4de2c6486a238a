# A fault model, and what left the list of bugs

**The problem.** The guarantees said that beyond its tolerance a partition "never answers wrongly". No system can keep that: a cluster that is put back whole is, byte for byte, one that lost power.
So the list of open losses could not empty. It had 29 rows, and the README showed a newcomer 28 ways to lose data, with no word on which could happen to them.

**Options.**

| option | verdict |
|---|---|
| Keep every row as a bug | It hides the real ones. A node that thawed after its copy had run lost confirmed writes in eight runs of eight, and stood 28th of 29 |
| Refuse after every power cut of a group | It ends the losses from old disks, and breaks P2 |
| Keep a seal on the host's own disk too | It catches a volume that goes back across a mere reboot, for a second sync in each batch. It goes back with a snapshot of the whole machine. It would be a tenth mechanism for old disks, and was not built |
| State the model, and move a row only with its argument | Chosen |

**The rule.** A row left the known issues only if it was mended, if no node could tell it from a history in which it must serve, or if an operator had overridden the evidence.
[The fault model](../docs/reference/fault-model.md) has each with its argument. The five promises stand word for word, and no protection was removed. The tests and cases that show the limits stay.

A repair that is too slow for the next lost disk is beyond the model too, but speed can mend it. So it stays a known issue, under overload.

## What was mended instead

| bug | cause | now |
|---|---|---|
| A thawed leader confirmed 10 of 10 writes behind a fence that both its mates knew | It checked for fences when it took a request, and not when it answered | `Generation::answer` holds the answer back |
| A given-up zone dropped some copies unsaved | Two guesses, from the shape of the later floor and the time in a match's name. Each fix had left a new case: the end heard before the fence, disks given up without their zone, a damaged copy | One rule in `partition/given_up`, by the fence and the partition's own note |
| A name was left empty and unnamed though a copy of its entry survived | The list had no generations, skipped damaged copies, and lived only in the memory of a command that then dropped those copies | It has generations, and a salvage keeps it before the directory begins again |
| `forks release` dropped what it had not saved; `disk prune --force` asked nobody | By design | It keeps those without `--accept-loss`. The flag is gone |
| Going back to `559070fa` dropped forks | That binary's bug | Giving partitions up raises the level to 3 |

**Waiting for the catalog.** A replica can hear of its generation's end before it has the fence. Dropping that message until the catalog came was rejected by reading: a report or a deletion notice is sent once, and
the replica would keep its data for good. Forking whenever the catalog is behind would leave an operator a fork for each restart during a change. So it forks for now, and releases itself once it has the catalog and its head.
A restart in between leaves a needless fork, which loses nothing.

**Going back.** Both releases have disk format 10, and `871cc16f` must still open the disk. The only stored forms that it reads and `559070fa` refuses are about healed disks, and would have had to be logged again after each checkpoint.
Refusing to give a zone up before `finalize` would block a recovery. Raising the level to 3 does neither, and is skipped if a node that answers still runs `559070fa`.
