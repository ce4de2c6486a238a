# A restore's second run brought back what clients had deleted

**Found by** a model that tested the operator's tools from outside. A restore without `--overwrite` left a live partition alone. Clients emptied it by a trade, and the same command then loaded it, which doubled the item.

**Cause.** A partition that answered `Occupied` recorded nothing, so each run judged it afresh.

**Fix.** At level 3 it keeps the restore's mark, inverted, among its marks, and so does its tombstone. That stops only runs without `--overwrite`.

**Test.** `a_partition_that_was_left_alone_is_not_loaded_once_clients_have_deleted_it`, in the store, and `a_second_run_does_not_load_what_the_first_left_alone_and_clients_have_deleted`, with processes.

**Cost.** Such a mark takes one of the 16 places. A match that was left alone keeps a tombstone, as one that was restored does. Below level 3 the bug stays, and a partition that the first run never reached is judged by the second.
