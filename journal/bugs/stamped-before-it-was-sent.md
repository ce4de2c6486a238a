# A write was stamped with a time from before it was sent

**Who found it.** A model that tested as a game would.

**How it showed.** With `--io-threads` and a pause of 400 ms, a lock of 500 ms was given 91 ms, and two clients held it.

**Cause.** A turn read the time and then took its input, to which other threads had added meanwhile.

**Fix.** A turn counts its waiting requests and frames first, then reads the time, and takes only those. Frames count since they carry forwarded writes.

**Test.** `no_write_is_stamped_with_a_time_from_before_it_arrived`, in `crates/cli/tests/processes/answers.rs`. It needs no pause, since a test build asserts the order to the microsecond.

**Cost.** Input that arrives during a turn waits for the next.
