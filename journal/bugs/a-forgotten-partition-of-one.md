# An old disk healed, and a partition that it had had alone started empty

**Who found it.** A model that tested the core from outside.

**How it showed.** In a keyspace with f_d = 0 and f_z = 0, a match was born after a snapshot of its node's volume, and reached version 11. The volume was put back.
The node found its disk old, and healed 0.2 s later. A read gave version 0. A name that was used again did the same.

**Cause.** Healing rests on the neighbours' reports, which cannot show a partition with one member. It held back a disk that had one, but asked the disk itself, which had forgotten.
The directory still had the first floor, and the empty replica elected itself from that.

**Fix.** The catalog decides: a disk stays old while any such keyspace is allowed in its zone. The keyspace may be newer than the snapshot too, so the node must have heard half of its keepers, and of no newer catalog.

| other option | why not |
|---|---|
| Refuse first floors that are older than the healing | It leaves a partition that had moved in, whose handoff the healed disk would let its former member withdraw |
| Ask the directory and the registries what names the disk | Their entries lag behind moves |
| Replace the disk unasked | A sound disk is sometimes judged old, and the operator may yet find the right volume |

**Test.** `an_old_disk_does_not_start_afresh_a_match_that_it_had_alone` in the simulator's `standing`.

**Cost.** In such a zone every old disk waits for an operator, as one that knew of such a partition already did. It votes beside current mates meanwhile. In a zone that is cut off, no disk heals until a link returns.
Both waits break P142, which stays as it was promised.
