# Expiry waited behind the news of a failover

**Found by** a model that tested the clients from outside.

**How it showed.** A node that led 20,000 idle partitions was killed in a busy zone. Locks of 1 s on the other nodes were then read for up to 97 s past their time.

**Cause.** Expiry shared one queue with the routine turns of all partitions that had failed over. A busy node gives only 50 of those a second.

**Fix.** Expiry has its own queue and pace. Reads also [wait for what is due](reads-past-their-time.md).

**Test.** The story `expiry_does_not_wait_behind_the_news_of_a_failover`.
In one rerun of the case no lock was read late. That had under 18,000 writes a second, where the first had over 40,000, and either fix would pass it.

**Cost.** Expiry no longer slows routine turns, so a node may do both at full pace. That was not measured.
