# The testers after `5ec1c273`

Eight testers who had written none of the code tried it on real nodes, on a crowded host. Three had `5ec1c273`, and five had the fixes as they came. **Each found a new bug.** [The cases of the old bugs](the-check-of-8245c666.md) have their own page.

## The finds

| what happened | now |
|---|---|
| [A rewind lost or doubled data after every upgrade](../bugs/a-trail-that-was-read-with-a-hole.md), and four more forms followed the fix | Mended, but for one form by reading |
| [A trail that was behind its backup undid an expiry](../bugs/a-trail-behind-its-backup.md) | Mended, unless a client's clock was ahead |
| [Volumes that were put back lost writes](../bugs/volumes-put-back-on-rebooted-hosts.md): with no seal, under another user, or after a killed or refused start | Mended. Three finds called sound disks old, and are mended too |
| [A restarted zone inherited a slow time](../bugs/a-restart-that-forgot-the-agreed-time.md), and a key expired early | Mended. A running zone that misses the correction still does |
| [The word of a fork stayed in its own zone](../bugs/forks-removed-with-their-nodes.md) | Mended |
| [A write passed trades that its writer had seen](../bugs/a-write-before-a-trade-that-it-had-seen.md) | Mended for slow disks. A line behind a dark decider is open |
| [Retries of views](../bugs/a-view-that-read-afresh.md) were refused, or read afresh | Three forms are mended. Two are open, with no attempt |
| [`timers --until-idle`](../bugs/how-a-consumer-command-ends.md) ended early, and then failed beside new timers | Mended in part |
| A large, quiet registry was slow to name a new match | Mended |
| [A stepping clock](../bugs/a-clock-that-kept-stepping.md), a full disk, an upgrade beside dead keepers, and many reboots each stopped partitions | The second and third are mended, and the first in part |
| [A follower kept erased values](../bugs/a-follower-that-missed-an-erasures-commit.md) | Open |

No tester has tried the last mend of views' retries, `23733442`.

## The last record

On `8245c666`, nine records under faults had 777,350 calls and 9.2 million checks, and none was broken. Of 16,564 checks of retries one was, by the view that is mended since. The core's load replayed 461,373 versions, and five SDKs and a browser passed three runs.
The checker caught 46 of 47 planted errors. It is weak on a false `request_id_expired`.

**It does not reach every promise.** It has no power cuts, damaged disks or lost zones, little of access and of the operator's tools, and no bounds of speed. Other testers had some of those, on earlier builds.

## Fresh seeds

| build | seeds | failed |
|---|--:|---|
| `5ec1c273` | 5,500 | [Four stuck](../bugs/two-seeds-that-stuck.md). One is mended, one was the check's fault, and two are open |
| `8245c666` | 750 | None |
| `5a9ce486` | 1,000 | One, [by the check's fault](../bugs/a-shadow-without-its-terms.md) |
| `ac0b283a` | 1,250 | Two stuck, and neither is traced |

In seed 770000853 a node never forgot a tombstone. It passes on `5ec1c273`, whose schedule differs. In seed 770001050 the root stayed unavailable after six lost disks and an old one, as it does on `5ec1c273`.
That is 8,500 seeds in all, of the 10,000 that we wanted on the last code.

## Installs

An archive of `5a9ce486`, and a clone of `39f4fde1` by a local URL, each ran the demo outside the checkout, with a write, a move and a read.

## The second readings

No limit was found looser. One story of clocks had lost the form in which no disk logs a correction, and has it again. The simulator's check for leftover pages now lets late moves end for 120 s, where it had 60, and each replica keeps its bound.
Several new tests were not seen to fail without their fixes, although the testers' scripts were.

## Small and open

- `cluster accept-time` exits with 0 and does nothing in the first second after a whole restart.
- A scan was refused with "try again shortly" just after a whole restore, in two runs of nine.
- If no upgraded node of a mixed cluster has a counterfoil, `finalize` exits with 0 and says that it is at level 4 already.
- `lost restore` says that it restored no partitions while it gives up an old edition's.
- After all hosts reboot with right clocks, nodes can warn that the agreed time has gone back.

## Leads

- On disks of 500 to 600 MB, a refilled node was not whole in 90 s.
- A process that retries a full disk keeps its seal fresh, while a copy of its volume may run elsewhere.
- A partition may move to a node that `--until-idle` has already counted as idle.
- A recorder with a slow clock may write among files that a note has dated and that have been pruned.
- Two audits that were stopped showed a stalled recorder, and a watch that could not be opened.
