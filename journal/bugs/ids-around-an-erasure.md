# A retry undid an erasure, and the name then refused new requests

**Who found it.** Two testers.

**How it showed.** A write had timed out in a paused node. Its retry after `erase` put the value back. And after a client with a clock 40 s ahead had written, the erased name refused every write for 40 s.

**Cause.** An erasure forgot the spans of ID times that the partition had seen. That missed an ID which had never arrived, and took in the future.

**Fix.** From level 5 it refuses every ID from before its own time. Each later one that had applied keeps a refusal in place of its result. The erasure's own ID is spared, so that a repeat erases nothing more.

**Test.** `an_erasure_refuses_every_earlier_id_and_of_the_later_ones_only_those_that_applied`.

**Cost.** It needs level 5 and an agreed time, and rewrites the results of clients whose clocks are ahead. If those have read over 4 MiB, their whole span is refused as before. A client whose clock is behind is refused for that long, as after a restore.
