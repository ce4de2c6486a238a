# The drills of hosts and networks, repeated

The drills that found faults in `0579043e` were run again on the release build of `22d05d7f`, once each. They used real nodes in network namespaces, on eight cores of a very busy machine.
The name server and S3 were stand-ins, and nginx and haproxy were real.

| drills | passed | figures |
|---|---|---|
| names and dialling | 14 of 14 | Writes resume 0.24 s after a blip while lookups fail. A dead neighbour costs 0.9 queries a second |
| descriptors and folders | 13 of 13 | No node exits with a limit of 1,024. Stopping all nodes at once takes 20 s |
| certificates | 7 of 7 | |
| object stores | 8 of 8 | 20 s of SlowDown costs 24 to 27 s, and an unanswered upload 20 s |
| proxies | 10 of 10 | |
| files and variables | 41 of 41 | |
| clients | 7 of 8 | An idle watcher still cost 18 packets a second, which is [since mended](../leaving-a-silent-node.md) for players' devices |
| rates, `status` in an outage, and a transaction that only reads | 4 of 4 | |
| a leader that freezes three times | yes | The longest writes took 145, 138 and 141 ms |
| a zone lost 30 s after a backup | the runbook works | `status` counted all 3,001 partitions that refused. All 3,600 `local` writes since the backup were lost, as documented, and no `regional` one |

`lost restore` still stops at a partition that is newer than the backup, until it is given `--empty-if-missing`. We kept that, since a wrong backup would
otherwise empty a zone's partitions for good. Its message now gives the usual cause and that flag first.

## No leader on very slow disks

The C# test of large values once failed with "no reachable leader". Only a node says that. Reading the SDK's retries and hedges showed no fault, so we slowed
every disk of nine nodes, and ran that test beside one small write by the command line. Each creates a partition, and has 90 s for a call.

| added to each sync | the command line | the C# test |
|---|---|---|
| stalls of 1 to 6 s, every few seconds | 2 s | 5 s |
| 0.5 s | 5 s | 13 s |
| 1.5 s | 20 s | 35 s |
| 2.5 s | failed with those words; 4 s to a partition that existed | failed with them once, and once took 79 s |
| 3 s | failed with them | failed with them |
| 4 s | failed twice, once with them | failed with them |

So neither the SDK nor the values' size is needed. A first write takes about 13 syncs in turn, and from 2.5 s each it takes more or never ends.
The logs show creations that were taken back after their 10 s, and nodes judged slower than their zone although all were equally slow. We did not find which of those matters,
and do not know that the disk was so slow in the run that failed.
