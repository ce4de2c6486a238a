# A faster CI

**Problem.** `scripts/test` took 24 to 40 minutes on 32 cores. Six stages each awaited their slowest lane, and 475 tests of real nodes ran twelve at a time on one disk.
The target was twelve minutes, with no test or seed dropped or eased.

## Where the CPU goes

These were measured apart, on 871cc16f, while other work kept all 32 cores busy. So the seconds of CPU are those of a full machine, and the waits are too long.

| | s of CPU | longest part |
|---|--:|---|
| 2,900 seeds, at 2.5 s each, from a sample of 16 | 7,300 | none: they spread over all cores |
| the simulator's stories, and the core's models and other tests | 4,100 | 167 s on one thread |
| the tests' build | 3,770 | the dependencies, then `server`, then `cli` |
| the plain build | 2,330 | the same |
| 474 tests of real nodes, which wait for 5,600 s in all | 2,200 | 150 s |
| compiling nextest and the S3 server | 1,570 | |
| nine audits | 1,030 | 217 s |
| lints | 1,260 | |
| the known issues' cases, from a sample of ten | 1,100 | 300 s at most |
| the console, TypeScript and C# | 220 | 117 s |

That is about eleven minutes of 32 cores. So the target leaves no core idle, and needs some savings too. On two cores the same work takes hours.

## What changed, and what each gains

| change | gain |
|---|---|
| Each test has its own network, and its folders in memory. The 98 tests of real nodes that are about disks, `storage`'s tests and the audits stay on the disk | 32 tests at a time, for 12: their 5,600 s of waiting take about 3 minutes, for 8. Isolating a test takes 40 ms |
| The core's tests run in the idle class, beside the real nodes | Their 6 minutes of all cores overlap with the 7 that real nodes and audits wait |
| The guides' test no longer passes `OUT_DIR` on | `ring`'s build script watches it. So the Rust guide built `ring` and the client again, which was most of that test's 212 s of CPU. The next lane's `cargo` built them back, with `server` and `cli` |
| The plain build has its own folder, and no test but the scripts waits for it | Its critical path leaves the run's. The two builds also no longer replace each other's `edgeward` |
| The core is built at `opt-level = 2`, and not incrementally | Five seeds took 5.1 s, for 6.4 s, and 6.1 s with only the second change. That saves about 2,300 s. The simulator's build took 369 s, for 319 s |
| The lints do not optimise macros and build scripts | 650 s, for 1,260 s |
| The tools are kept in the user's cache | 1,570 s, from a machine's second clone on |

With these, a run on 24 cores that other work shared passed, though without `paxos`'s tests and most of the simulator's. The lane of real nodes took 269 s for 883 tests, and the audits 196 s.

Two whole runs in fresh clones took 14 min 40 s and 15 min 30 s, on 32 cores that other builds and tests shared. The core's lane ended last, about four minutes after all others.

## What we did not do

- **Sets of cores,** such as 14 for the core's tests and 18 for real nodes. The core's 9,100 s would take eleven minutes on 14, while real nodes used two fifths of their 18.
  The idle class needs no split, and gives a node a core as soon as it wakes. The 474 tests passed eight at a time on four cores that compilers shared.
  A test of `server`'s dials did fail with a hundredth of a core, at the node's own limit of 200 ms. So only crates with no clock run in that class.
- **Seeds in tests of 100.** Three of those tests also demand that their seeds together reach certain rare states, which parts cannot check.
  Their threads already take one seed at a time, so they now start last, and fill the cores that the single threads leave.
- **One build.** It would save the plain build, but then nothing would run the program with the features that users get.
- **Packaged tools.** Debian 12 has no nextest. conda-forge has, but users would need its client. The S3 test needs a server that checks signatures and keeps objects as plain files.
- **The audits beside the tests that are about disks.** A shared disk has [failed tests before](tests-that-raced.md), and the CPU is the limit anyway.

**A wrong guess.** We expected waiting to be the cost, and the seeds to take two minutes. That came from a release build on a quiet machine, where a seed takes 1.1 s.
