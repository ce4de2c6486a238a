# Who submits an append

This changes the sync of [both copies at once](both-copies-at-once.md), and keeps its thread.

## The problem

In `peak` an append woke the log's thread 3.6 times: for the job, the writes, the inode and the flush. That was 35 µs of each write's CPU, and the node noticed an append's end 480 µs late.
A probe that called `io_submit` from the node's thread gained 0.5 to 1.6 ms at p50.

## The node's thread must not submit

We built it with io_uring (`1eb6038e`), in the belief that the kernel leaves whatever would block to a thread of its own. It passed a test that froze the *file system*. **It fails when the *device* stalls.**
We put ext4 with a journal on a loop device, froze the file system beneath that, let a commit begin, and submitted one write. `io_uring_enter` slept for 0.5 s in three runs of three, on Linux 7.3, here:

    do_get_write_access < ext4_dirty_inode < file_update_time_flags < ext4_file_write_iter < io_write < io_submit_sqes

ext4 updates the file's time in the caller's thread, and ignores `IOCB_NOWAIT` there. Native AIO takes the same path. With no journal, as on the machine that we measure on, the call took 0.4 ms.
So the gain would have shown in every benchmark, and the cost only on users' disks. A node with a stalled disk must go on answering, so some other thread has to wake.

## The options

`4cff5549` has each behind a switch that turns during a run. These are two runs of `peak` with a guided build and [a beat](the-beat.md) of 500 µs, on a virtual machine of 32 cores that ran nothing else.
Each option had 8 and 6 slots of 0.8 s, in random order. Cells are the p50 of `local` writes in ms, and the nodes' CPU for a write in µs. In brackets is the whole machine's, which has the kernel's threads
and the lab too. That is counted by ticks, so compare it only within a column. The first run met a slow spell of the disk.

| | first run | second run |
|---|---|---|
| the log's thread writes, and then calls `fdatasync` | 8.38; 252 (275) | 8.22; 249 (331) |
| the node submits to io_uring, each copy with `RWF_DSYNC`. **Can block** | 8.47; 227 (244) | 7.97; 224 (314) |
| the same by AIO. **Can block** | 8.22; 218 (239) | 7.88; 225 (314) |
| io_uring, with two writes and a sync that drains. **Can block** | 8.68; 259 (279) | |
| io_uring with `IOSQE_ASYNC`, so that the kernel's workers submit | 8.38; 231 (250) | 8.12; 234 (323) |
| the log's thread submits by AIO with `RWF_DSYNC`, and the node reaps | 8.53; 227 (247) | 7.92; 230 (320) |

So the gain is not from who submits. It is from `RWF_DSYNC`, with which nobody in the process wakes between the write and the flush. The node notices the end at its next beat in every case.

## The choice

The log's thread submits both copies with `RWF_DSYNC`, and waits once. That is one flag, where the last row needs a log that two threads share. It is allowed in Docker, `strace` can see it, and no write outlives a killed process.

- **Part of the saving only moves.** A kernel thread does the flush, and the lab does not count it. The machine saved 11 and 28 µs where the nodes saved 19 and 25.
- **A disk with a volatile cache and no FUA is asked for two flushes.** The second finds nothing to write, and the kernel merges those of the city: 5,200 a second against 5,300. A disk with FUA needs none.
- Either copy may be durable before the other, as it could before the one sync. So [recovery's argument](torn-or-damaged.md) is unchanged.

## Wrong guesses

- That io_uring never blocks its caller.
- That the ring gained less than AIO because most of its writes went to the kernel's workers. None did, which is the fault above.
- That looking for a sync's end again before the flush of a turn would help. It gave 8.57 against 8.53.
