# A rolling restart that failed requests

A small `rolling-restart` (9 nodes) failed no request. A later one (18 nodes) failed 28 of about
100,000. The machine was so busy that a run beside it with no faults had a p99 of 850 ms, so it was
tempting to blame that. Instead the story was put in the simulator (`tests/sim/rolling.rs`), whose clock
no neighbour slows: every node in turn leaves, writes go on through the others with no retries, and the
next node goes as soon as the last one serves.

One seed in 60 failed. A node refuses a forwarded write that was meant for its previous life, because
that life may have seen it. The sender took the refusal as a miss, and tried the next member. After a
rolling restart every member that it has not heard from since says the same, and each attempt adds to its
patience. So it came to the one node that was down, and waited there until the write's time was up.

The refusal itself shows the node's new life, so the sender now asks the same node again. 200 seeds
then passed, half of them with background load. The same 18-node run then failed no request. Whether this was the cause of those 28 is not known.
