# Runs

What checks and measurements found, each on the commit that it names.

- [Every scenario on `5f6c1c7`](benchmarks-of-5f6c1c7.md), beside the baseline and etcd.
- [Up to 288 real nodes, and 5,000 simulated ones](up-to-288-nodes.md), and the run of 240 that failed.
- [The city after the rewrite](the-city-after-the-rewrite.md): quicker at peak, and worse when a node is lost or a zone comes back.
- [Long runs](long-runs.md): whether anything drifts, and what an hour costs the lab.
- [The results of earlier audits](earlier-audits.md): their seeds and counts.
- [What the fixes cost](what-the-fixes-cost.md): the city before and after the bugs below were mended.
- [What the restart rule, the seal and hosts cost](what-the-keepers-cost.md), and five failed runs of `chaos`.
- [`chaos` on one core fails on a busy host](chaos-on-a-busy-host.md), with old code and new.
- [The check of the promises on `25d2672`](the-check-of-25d2672.md)
- [The check of the promises on `607112e0`](the-check-of-607112e0.md), and the runs that were repeated on `1b5ab4ac`.
- [What the check of the promises found on `98a802c3`](the-check-of-98a802c3.md): a survey that waited for a lost zone, and an overloaded machine.
- [What the check of the promises found on `bc8c47a6`](the-check-of-bc8c47a6.md): two time bounds, on a disk that was not overloaded, and two corrections of the audit.
- [What the check of the promises found on `b41a581b`](the-check-of-b41a581b.md): the same two time bounds, each in a wider way.
- [What the check of the promises found on `88e100c7`](the-check-of-88e100c7.md): late answers, a partition that did not follow its writer, and a write that failed as a link was cut.
- [The verdict on each promise at `88e100c7`](verdicts-on-88e100c7.md), and where the small print conflicted with them.
- [The check of the promises on `7e16f4ab`](the-check-of-7e16f4ab.md), with keepers, seals, hosts and cuts: only late answers.
- [The bounds and sizes of the models](the-models.md), and of the walks.
- [Small and large calls through each interface](each-interface.md): large scans in JSON, and megabytes in C#, are the gaps.
- [Fresh seeds, installs and sizes](the-last-seeds-and-sizes.md), on `12b04d30`: one failure of durability, and a core that has grown.
- [What holds each promise](what-holds-each-promise.md), and what the audit does not try.
- [Gray faults on the last code](gray-faults-on-the-last-code.md): the dip, `slow-site` and `slow-node`.
- [Fresh seeds on the last code](seeds-on-the-last-code.md): none broke safety, but some got stuck.
- [The check of the promises on `0982a857`](the-check-of-0982a857.md): late answers, and finished matches that came back.
- [`peak` and `zone-loss` on `7a068ba9`](peak-and-zone-loss-on-7a068ba9.md): a quicker repair and less delay for bystanders, the same recovery, and a worse p99 at peak.
- [The check of the promises on `7a068ba9`](the-check-of-7a068ba9.md), with batches and the census: only late answers, and what the audit does not cover.
- [The check of the promises on `635a1b62`](the-check-of-635a1b62.md), with trades: nothing lost, but slow repairs, and not every run.
- [`chaos` on one core, on `7a068ba9`](chaos-on-one-core-on-7a068ba9.md): seven runs of ten left partitions refusing.
- [`peak` and `zone-loss` on `a107ab5e`](peak-and-zone-loss-on-a107ab5e.md): no gain at peak on a noisy host, and one collapse.
- [The whole fleet, on separate machines](the-whole-fleet.md): 960 nodes at full load, 6 million partitions, and real power cuts.
- [The drills of hosts and networks on `22d05d7f`](drills-on-hosts.md), and why very slow disks leave a new partition with no leader.
- [Why `disrepair` misses its p99](disrepair.md): the one disk, teams that scatter, and visitors that wait for a dead node.
- [The safety drills on `22d05d7f`](safety-drills-on-22d05d7f.md): nothing lost, eleven runs too slow, and attempts to break two later fixes.
- [The checks of the promises on `5bf97465`, `22d05d7f` and `12b04d30`](the-check-of-5bf97465.md): nothing lost, but late answers, slow retirement, and restarts beside a dead node.
- [The record of `5bf97465`](the-record-of-5bf97465.md), beside `0579043e`, the baseline and etcd: every scenario passes its checks, and misses a target.
- [The cases of `559070fa`'s bugs, and fresh seeds](the-cases-and-seeds.md): 121 of 137 cases pass, and three seeds of 14,000 stick.
- [The check of the promises on `fa0d5637`](the-check-of-fa0d5637.md), on a real disk: nothing lost or late, but three bounds missed, and an audit that is behind the product. Also a second checker's verdicts on `eefc11e5`.
- [The record of `fa0d5637`](the-record-of-fa0d5637.md), beside `559070fa`: the fixes made trades slower, and on both a zone's loss fails many requests elsewhere.
- [A second reader of request IDs, clocks, forks and transfers](breaking-ids-clocks-and-forks.md): needless forks, a copy that old nodes dropped, and verdicts on the changed tests.
- [A second reader of restores](breaking-restores.md): a cut of editions that never served together, repeats that did harm, and verdicts on the changed tests.
- [A second reader of superseded runs, ties and adoptions](breaking-restarts-and-disks.md): a thawed run that never exited, and verdicts on the changed tests.
- [`peak` with the beat](peak-with-the-beat.md): three whole runs on a busy host, with less CPU and two p99s over 400 ms.
- [`peak` and `rush-hour` at `ead9f600`](peak-at-ead9f600.md): nine whole runs, of which one met 15 ms, and a lost zone.
- [`peak` and `rush-hour` at `cdc00dce`](peak-at-cdc00dce.md): eight whole runs, where the disk's bytes go, and what fewer would gain.
- [The record of `be0321a0`](the-record-of-be0321a0.md): `peak`, `rush-hour` and `zone-loss`, three times in turn with `871cc16f`.
- [Figures of earlier commits](earlier-figures.md): what the benchmarks held before that.
- [A disk and cores for each site](a-disk-for-each-site.md): `peak` and a zone's loss on twelve machines beside a bare write, and real power cuts.
- [The gate for the whole fleet](the-gate-for-the-fleet.md): what machines with much steal do to a small cluster.
- [Where the time goes](where-the-time-goes.md): the whole fleet beside a bare write, phase by phase and machine by machine.
- [Pairs on twelve machines](pairs-on-twelve-machines.md): what the changes for speed gain with a machine for each site.
- [The check of the promises on `23319d84`](the-check-of-23319d84.md), with feeds, rewinds, timers and the upgrade: nothing lost, one hang, and few seeds.
- [The tests of the fixes after `bf22d2d2`](the-tests-of-the-fixes.md): what is open, what held, and what is not timed.
- [The tests of the work on speed](the-tests-of-the-speed-work.md): the finds, what held, the second reading of changed tests, and leads.
- [`peak` at `0078ca98`](peak-at-0078ca98.md), five times in turn with `bf22d2d2`: a shorter tail whose cause is not shown, more CPU, and balancing with no fault.
- [What the manual compared](what-the-manual-compared.md): benchmarks of one commit beside another, and the seeds of known issues.
- [The cases that did not pass](the-cases-that-did-not-pass.md): copies of ten that no longer set up, and a verdict on five that failed.
- [The bugs that the list omitted](the-omitted-bugs.md): which are mended and which listed, the eased tests, and some runs of the audit.
- [The testers after `2ef43d4d`](the-testers-after-2ef43d4d.md): what three found, what four more found in the fixes, and the second readings.
- [The last check, on `8245c666`](the-check-of-8245c666.md): the cases of three releases, the upgrade, part of the audit, and the second reading.
- [The testers after `5ec1c273`](the-testers-after-5ec1c273.md): what eight found, the last record of calls, and fresh seeds.
- [What slowed `peak`](what-slowed-peak.md) at `5ec1c273`: the disk's spells and spare nodes that were woken, and hardly the counterfoil.
- [The record of `5a9ce486`](the-record-of-5a9ce486.md), beside `bf22d2d2`: both miss 15 ms, the new build takes more CPU, and one lost zone failed requests elsewhere.
