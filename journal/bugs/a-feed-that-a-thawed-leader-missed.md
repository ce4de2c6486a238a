# A thawed leader left writes out of a new feed

**Who found it.** Two testers.

**How it showed.** One node of three was frozen while `keyspace alter --feed` succeeded. It then acknowledged up to 30 of 30 writes that the group never got, with no gap. If it only passed the writes on, their records had no author.

**Cause.** The command let f_d silent hosts be unaware, since they would hear from the others first. Nothing made them: an idle partition keeps a silent leader for 6 s, and that proposes by its own catalog. The author was named by the catalog of the node that was asked.

**Fix.** The command also waits until no node that answers still follows a silent one. A node that knows of a feed promises nothing to a candidate that does not, and takes no handoff from a newer catalog. Every write names its author, and the leader leaves that out if there is no feed.

| option | verdict |
|---|---|
| Followers drop the Accepts of an old catalog | The leader sends the same entry again once it has the new one |
| Wait for every node | One dead node would stop `backup follow` from starting |
| A new leader serves only once it has the newest catalog that it has heard of | A zone that was cut off just after it heard of one would stop |
| **Wait until the silent nodes lead nothing, and give them no new lead** | Built |

**Test.** `feeds::a_group_begins_only_once_a_frozen_node_leads_nothing`, and `voting::a_candidate_that_has_not_heard_of_a_feed_gets_no_promise`.

**Cost.** Beside a node that has just failed, the command takes 7 to 10 s. A forwarded write is longer by its subject and 16 bytes.

The thawed node could still [leave a write in its own log](a-write-that-a-later-election-kept.md).
