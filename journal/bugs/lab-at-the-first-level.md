# The lab's clusters of several machines ran at level 1

**How it showed.** A change that needs level 5 did nothing in a run with `--hosts`. We found it ourselves, by printing the catalog's level.

**Cause.** `lab secrets` drew no founding, and the lab ties each disk to those secrets. A node takes a disk with no founding for an earlier release's, and keeps its cluster at the first level.
So since disks have named their founding, runs on separate machines have had none of the later levels' rules, such as the quicker failover of steady nodes.

**Fix.** `make_secrets` draws one.

**Test.** `the_secrets_of_several_machines_name_a_founding` in `local`.
