# Partitions that were written off served again when their disks came back

**Found by** a model that tested recoveries from outside.

**How it showed.** A zone's nodes started on empty folders, and `lost restore` replaced their partitions. The first volumes were then mounted again. For three seconds the old generations gave stale reads, and confirmed a thousand writes that were then deleted. The old registry ended live matches in other zones.

**Cause.** Only a silent zone was fenced. Lost disks were taken never to return.

**Fix.** `lost restore` puts up a settled fence after its write-offs, and before it opens anything. That has every leader in the zone ask the directory, and does not give the zone up. It works at every level. A node of `559070fa` takes it for a zone that has been given up and is back, and refuses it for a keyspace with f_z above 0.

**Test.** `lost_disks::a_partition_that_was_given_up_does_not_serve_when_its_disks_come_back`, and the test after it.

**Cost.** Each of the keyspace's partitions in that zone waits once for the directory, and so does each that is born or arrives there later. One that has yet to ask refuses while the zone is cut off.
