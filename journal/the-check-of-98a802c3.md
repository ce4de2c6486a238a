# What the check of the promises found on `98a802c3`

[The list](../docs/promises.md#the-latest-check) has the runs and their seeds. Each was made once. An earlier start, on `2b9e65fa`, was stopped after some seconds, since the code was still to change.

## A power cut beside a zone that was given up

**How it showed.** In `lost-and-removed` a zone died, `lost restore` gave it up, and all other nodes crashed while it was being removed. The root and the `regional` partitions then had no leader for the rest of the run.
That explains all of that run's broken rows but "Lost disks are recovered", which came earlier.

**Cause.** The [partial survey](former-groups.md) waited for most of every zone, and the dead one could not be removed without the root.
With that crash forced, and no other load, the removal took 6 s at `4e318a79`, failed for its whole minute at `98a802c3`, and took 7 s at `d7f4675c`, in two runs each. The run's own seed draws the same crash, and passes at `d7f4675c`, in memory.

**What the fix leaves.** A dead zone that has *not* been given up still holds everything up after such a power cut, [until an operator adopts the disks](../docs/runbooks/disks.md#a-restart-beside-a-silent-node).
And by reading, a fence is never lifted, and one for lost disks in a running zone counts too. A survey does without such a zone whenever none of its nodes is seen to be up.

## An overloaded machine

**How it showed.** Eight runs wrote 500 to 600 MB a second to one disk, with about 100 threads waiting for it and 100 for a core. In most runs the cluster was not whole a minute after some fault.
In `old-zones` one node took a peer for silent 213 times in two minutes, and its count of leaderless partitions swung between 200 and 390 for half a minute, with no fault under way.

The following came in the same runs or minutes. We did not trace them one by one.

| run | what happened |
|---|---|
| `restarts` | 8 requests failed, as `timed_out` or `not_serving`, while a certificate was renewed. `status --check` did not pass in time after a lost disk |
| `five-zones` | 110 requests failed as a zone returned: 82 as `not_serving`, which a stalled disk causes, and 14 as `overloaded` |
| `harmed-disks` | A restore did not finish in its time, since no node at one site took partitions. It said so, and exited with 4 |
| `ends` | A removal that should have been refused timed out instead. It was not carried out |
| `lost-zones` | For a minute after a zone had lost all its disks, `lost salvage` knew of no partition that had lost them. [An overloaded check](the-check-of-607112e0.md#later-runs) had seen that before |

**Cause.** Four of those seeds broke nothing with their data in memory and a larger share of the cores. So the load is needed, but that does not show that the nodes make the best of it:
the elections that false silences cause are more load. We did not run older code under the same load, so we cannot say whether it has got worse. No fix was tried, and there is no test.

## A deleted partition that did not retire

**How it showed.** In `crashes`, one `regional` partition was created, moved and deleted in the last seconds of the load, while nodes were taking each other for silent. It was never watched.
Five minutes later it had a leader and one live intent, and all six members still had their empty copy, at the right version and the same slot. It had been handed off three times.

**Cause.** [Found later](slow-to-retire.md): it was keeping its changes, since the whole cluster had restarted shortly before.

## False alarms

The audit was not changed for these.

- **"No entry without credentials"**, in `failing-volumes`. A node that was not ready turned a foreign token away as unavailable, where the audit wants it called unauthenticated. Nothing was served.
- **"One call issues one name"**, in `ends`. The scene keeps results for 2 s, and the call took over 3. Two attempts got the same name, and the one that the audit awaited rightly got `request_id_expired`.
  The scene went on with the prefix in place of the name, for that match and another. That broke "Serves within f_d and f_z" and "Partitions settle", and "Matches outlast a lost zone", since neither was ever deleted.
