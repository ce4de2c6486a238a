# Dead keepers hold up a move between live zones

**Found by** a model that checked a record of requests against the promises.

**How it showed.** One of three zones was dark, and one more node dead. A `local` partition did not follow its writer to the other live zone in 30 s, so each write took about 75 ms.
A move failed as if it had no leader. No write failed or was lost. `559070fa` does the same.

**Cause,** by reading. `shard/src/departures.rs` holds a vote for a handoff to another zone until three of the node's six keepers list it. Four were dead.

**Fix.** The wait stays: a later start can pass without the two keepers that answer, so their word does not stop a former group from reviving. [The error now names the keepers](errors-that-named-no-wait.md).

**Test.** `a_partition_follows_its_writer_beside_a_dark_zone_and_a_dead_node`, in the simulator's `placement`, is an expected failure. Its twin with no dead node passes.
