# Testing that syncs happen

**Problem.** No test of the binary noticed if nothing was ever synced. The simulator cuts the power of simulated disks, and the tests
of real processes only kill them, which leaves the page cache intact. We knew because three planted bugs passed every test.

**What we built.** There are two tests, because each sees what the other cannot.

- `power_cut` gives each node an ext4 file system on a loop device. It kills the nodes under load, shuts the file systems down without a
  flush (`EXT4_IOC_SHUTDOWN`, as xfstests does), mounts them again, and checks every acknowledged write. This covers the state engine and
  recovery too, but it needs root, and ext4 forgives much: any sync commits every new name.
- `sync_order` runs the nodes under `strace`, and holds their system calls to what POSIX promises. When a write is acknowledged, its bytes
  must be in a synced file on a majority of the nodes, and every directory on that file's path must have been synced since the name in it
  was made. It needs no privilege, and always runs. It follows only the log.

| planted bug | `power_cut` | `sync_order` |
|---|---|---|
| The log is opened without `O_DSYNC` | fails | fails at the first write |
| No directory is synced | fails | fails at the first write |
| The driver reports "synced" before it writes | passes | fails at the first write |

A cut would have to land in the moment between the report and the write to show the third. `strace` holds each write of the log up
for 20 ms, so there the answer always overtakes it.

**Why neither depends on timing.** `strace` prints a call's result before the node sees it, so the test notes how long each trace is when
an answer arrives, and compares no clocks. `power_cut` kills the nodes before it shuts their disks down, so no node sees an I/O error
and reacts to it. Its mounts are in a private namespace, which the kernel removes with its loop devices even if the test is killed.
Both tests passed 21 times in 21, three copies at a time on two cores. Together they take about 6 s.

**A wrong guess.** We expected ext4 to hide the missing directory syncs from `power_cut` too, and it did not.
