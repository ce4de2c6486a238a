# Fresh seeds, installs and sizes, on `12b04d30`

## Seeds

`edgeward sim --seeds 50000 --from 84000000` ran on `45c140ec`, whose simulated code is the same. One broke the check of durability, and two got stuck.

**Seed 84045103 leaves a committed slot on one disk, and is not mended.** It fails in the same way on `22d05d7f`. It has four zones of one node, with f_d = 0 and f_z = 1.
n3's disk is put back three times. n3 then wins a registry's election, in which it was a witness, commits slots 6 to 8, and collects. n0 drops its copy, and the check finds slot 1 synced only on n1.
We do not know yet whether n3 really lacked that slot on its disk, or the check miscounts a disk that has gone back.

In seed 84047776 an old disk never catches up. It is not traced.

Seed 84012373 has one zone of three. One node loses power for good. The other two are killed together, come back, and are then stopped and started in turn, all within 200 ms.
The partition then has no leader for as long as the run lasts. Our guess is that a run ended before it had recorded its mate's, so that one seal cannot be attested.
286 scripted timings of such restarts all served, so the guess is unconfirmed, and the expected failure replays the seed.

Of 3,000 earlier seeds on `5bf97465`, [one got stuck](../disks-that-cannot-heal.md#what-it-costs).

## Installs

Each of these ran the demo, and then the README's put, move and get: `cargo demo` in a fresh clone, and outside any checkout, `cargo install --locked --git` and the archive.
The archive held a plain release build, and not one that a profile had guided.

## Sizes

The core is `paxos`, `partition`, `shard`, `cluster`, `node`, `store` and `schema`, without their tests.

| | `0579043e` | now | aim |
|---|--:|--:|--:|
| lines in the core | 41,889 | 48,576 | no more |
| its constants | 363 | 432 | no more |
| words in docs/ | 80,267 | 67,800 | 35,000 |
| words in the README | 3,076 | 857 | about 800 |

The first three are missed. Keepers, seals, hosts, levels, batches and trades added more code than the deleted surveys and probation had.
A reading of the whole manual found under 1,000 words that said something twice. Halving it would have cost limits and steps that still hold.
