# A trade that only read starved

**Found by** a model that tested trades from outside.

**How it showed.** With no fault, 16 clients made about 30 trades a second among 28 partitions in three zones. Trades that read 8, 16 or 28 of them failed 9 times of 9, even with 20 s. One that wrote all 28 took under 3 s.

**Cause.** An attempt waits only for the holds of younger ones. A trade that only reads dated each attempt afresh, so it was always the youngest, and gave up at any hold.

**Fix.** Each attempt has the time at which the node took its call. It is dated back by at most half of its keyspaces' shortest result time, so that waiting does not expire its ID.

**Test.** The simulator's `a_view_gets_through_among_younger_trades`.

**Cost.** Younger trades now give way to such a read. One that waits across a restore can get `request_id_expired`, as a write does. A client's retry is a new call, and as young as any.

## It still ran out of time

That story failed once after an unrelated change, and then on 3 seeds of 100. A trace showed no starvation, but wasted rounds. Two reads show only some of the busy partitions, so a view held 7, then 11, then all 12.
One older trade's hold made it begin again and forget them all, and each search took 400 ms.

Once a view has asked for holds in vain, it now holds every partition in which it has found an item. An absent name is still never held. The story passes on 300 seeds of 300, and keeps those three.
The cost is that such a view can hold keys that nobody was writing.
