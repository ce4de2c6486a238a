# Injecting delay without paying for it

**Problem.** The targets are a few milliseconds above the network's floor, so injected delay must be right to 0.2 ms. There is no
netem to lean on, and whatever injection costs in the servers is counted as their CPU.

**The timer.** One byte over loopback TCP, 1,000 times, from the sender's call to the receiver's read
(`cargo run -p edgeward-link --example accuracy`, load average 6 on 32 cores). Errors are in µs:

| way | asked | p1 | p50 | p99 |
|---|---|---|---|---|
| no delay | 0 | 3 | 9 | 34 |
| tokio's `sleep` | 1 ms | 1,077 | 1,103 | 1,229 |
| timerfd, on 250 µs ticks | 1 ms | -82 | 66 | 238 |
| timerfd, on 250 µs ticks | 20 ms | -16 | 168 | 382 |

Due times are rounded to the *nearest* tick, so that neighbours share a wake-up and the rounding favours nobody. What is left is
the time to wake a thread, which is longer after a long sleep. It errs on the slow side, and we do not subtract it. These are
figures for a client's link. Nodes use the same timer and rounding, and export their own overrun as `edgeward_delay_lateness_seconds`.

**Where.** Chosen by counting wake-ups, not by building each:
- A proxy on each link adds two wake-ups and two socket hops to every message.
- Holding frames at the receiver wakes it twice for each sender.
- Holding them at the **sender** costs one wake-up for all of a turn's frames, on the timer that the node has anyway.
- **Clients' links** are shaped wholly in the client, both ways, so they cost the servers nothing and need no preamble or back door.

**What it does not model.** Opening a connection is not delayed, so the first frame to a far peer arrives two round trips sooner
than it would. A cut drops frames and leaves TCP alone, so reconnecting after real silence is exercised only by real partitions.
The ticks bunch traffic a little, which helps batching. And a killed node takes its held frames with it, which a wire would have delivered.
