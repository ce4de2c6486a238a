# A hold outlived its coordinator on a partition that kept moving

**How it showed.** `recovery::cut`'s test of a kill timed out in one CI run of four, and in 3 of 37 runs on crowded cores. A transfer "found no leader" for 90 s.

**Cause.** Every partition had a leader: that error is the router's for any request whose time is up. The killed node had coordinated a trade, and left a hold. A leader settles what it has found unsettled at two reviews,
a second apart, and each new leader began afresh. The test moves its players several times a second until its backup ends, and the backup waited for that hold. So no leader of the partition ever reached its second review.

**Wrong guesses.** We suspected six recent changes to elections and routing. The same load in the simulator found nothing in 1,200 seeds, since its moves ended 1.5 s after the kill.
What found it was a log of each request over 2 s old, and where it waited: always at the one partition, at each survivor in turn.

**Fix.** A leader also reviews as it begins and as it ends. So a hold that outlasts one whole term is settled, however short that is.

| option | verdict |
|---|---|
| Go by the time in the attempt's ID | That is the client's, and a retry's is old from the start |
| Pass the suspects on with the handoff | A new sent form, which an election would still lose |
| **Review at both ends of a term** | No clock, and nothing new is sent |

**Test.** `trades::endings::a_dead_coordinators_trade_ends_although_its_partitions_never_stop_moving`.

**Cost.** After a failover, holds are settled in one second and not two.

## A live trade that never ended

That review abandoned a live attempt whenever a partition that it held changed its leader twice. A reviewer saw that nothing then ends the trade, and a story showed it: `contended` after 249 moves.
A leader that ends now leaves what it would have settled to its shard, which takes it on a second later. So a coordinator has as long as under a leader that stays, and still nothing new is sent.
The test is `a_live_trade_ends_although_its_holder_never_stops_moving`. It costs a needless inquiry for each trade that outlasts a whole term.
