# Three ways in which a rewind lacked a write, with no doubt

**Who found it.** A review found the first two by reading, and their fix led to the third. Each was then shown on real nodes, by its test in `recovery::rewind_breaks`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A partition was lost with its home before the recorder had heard of it | No entry, backup or record had its name, so nothing was there to be doubted | The catalog keeps the times at which the directory began again. A moment before one is a doubt, unless the recorder had passed it by then | `a_partition_that_went_unrecorded_with_its_home…` |
| A zone restarted cut off with fast clocks. Once a change's date had passed, a rewind to between the write and that date left it out | Only a date in the future counted as wrong | A file says when it was written. A record that is dated later is early if the file is, late if the recorder had passed the moment before, and otherwise a doubt | `a_change_that_a_fast_clock_dated…` |
| All of a group's disks were lost while the recorder was behind. It noted that it had passed, and the rewind believed that | New disks know of no partition, so each node vouched for a lag of zero | After a silence the recorder notes nothing while a partition of its keyspace has no disk | `a_recorder_is_not_past_what_went_unrecorded…` |

The time of a refounding is stored by the change that removes the zone. The rise of the keyspace's first version comes later, and the recorder could note its progress in between.

**Cost.** After a silence the recorder asks each node for its status. It reads the directory when it starts beside a replaced or silent disk, and after each later replacement. A file has two more bytes.

**What no record shows.** A change that the recorder gets only after its wrong date looks like any other. P175 needs right clocks for that.
