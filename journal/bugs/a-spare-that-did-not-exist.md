# A failing disk waited for a spare that did not exist

**Who found it.** Seed 84047776. A model that looked for the causes of the known issues traced it, and wrote the fix.

**How it showed.** A zone had three hosts of two nodes, and both disks of one host were condemned. They were replaced 45 s late.

**Cause.** A failing disk waits for a spare to take its replicas. The test for a spare counted nodes, but no group takes two members on one host.

**Fix.** It counts hosts.

**Test.** `failing_disks_wait_for_no_spare_if_every_other_host_has_a_member` in the simulator's `hosts`.

**Cost.** None.

Seed 877 showed another form. Two disks of a zone of four were failing, so each was the other's only spare, and both waited.
A disk now waits only for replicas whose group leaves out a node with a disk that is not failing. That seed is among CI's 2,000.
