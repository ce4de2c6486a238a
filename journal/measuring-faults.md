# Measuring slow nodes, spikes and bad links

**Problem.** The lab could kill and silence nodes, but the worst collapses came from nodes that were only slow, from spikes, and from single bad links.
Those had been made from outside, and the report's figures covered only the time before a fault or mixed it with the healthy time.

## Figures that a collapse cannot flatter

- **A spike is a multiple of measured capacity.** A fixed rate would be an overload on one machine and not on another. Dividing the worst second by the
  spike's own best second would give a cluster that collapses at once a perfect share. So a closed loop measures the capacity first, and that is the least that the peak can be.
- **The lab must have sent the spike.** On a busy machine it sent only 2.15 times the capacity when asked for 3, so that is a target too.
- **A bound on an infinite figure is missed.** Otherwise "within 1.5 times the healthy p99" would be met by any run whose healthy phase failed.
- **A fault must strike a leader.** `kill` drew a random node of the busiest site. Once a site's partitions are led from few nodes, that would mostly be a follower.
  Victims are now chosen as the fault begins, and every report counts what they led.
- **Starving and spikes excuse no unanswered request,** because every node stays reachable.

## Do the faults bite?

Each was run once on four cores, shortened, and mostly with less load or fewer nodes. Other programs used 14% to 59% of those cores, so these runs
show that each figure moves, and are not benchmarks.

| scenario | without the fault, or with a mild one | with the fault |
|---|---|---|
| `slow-node` | write p99 27 ms; 38 ms beside 3 loops, which meets the target | 53, 782 and 1,155 ms beside 9, 24 and 60 loops |
| `slow-site` | write p99 20 ms; no failure up to 24 loops | 2,437 failed requests with 60 loops |
| `spike` | at 0.9 times the capacity: goodput share 0.83, normal at once, none unanswered | at 2.15 times: share 0.13, not normal within 15 s, 371 unanswered. A slower build, at 2.99 times: share 0.08 |
| `stall` | a stall of 0.3 s failed no request | a stall of 3 s failed 4,832 |
| `bad-link` | slowest write 397 ms over its path; no election | between zones: 88 failed requests, 1,244 elections. Between sites: none of either, and 717 ms |
| `zone-cut` | | recovery p99 1,294 ms, and 1,384 ms for other zones' clients |
| `site-loss` | | 12 failed requests, none of them elsewhere; recovery p99 307 ms |
