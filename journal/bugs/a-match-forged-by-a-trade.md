# A match forged by a trade

**Found by** a model that tested trades from outside.

**How it showed.** A trade named a partition that looked issued, and held the trade's own request ID. It was refused, but the partition then existed, in a zone that did not, for 300 years.
A player who may create nothing could do it.

**The cause.** To a node, a write to a name that holds the write's ID is that name's birth. The server refuses such a write from a client, but checked a trade's parts under throwaway IDs. The decision goes under the real one.

**The fix.** No step of a trade is a birth. And a trade under the ID of one of its names is refused as `request_id_reused`, like a transaction. Both hold at every level, and cost nothing.

**The test** is the story `a_trade_cannot_issue_a_name_that_holds_its_own_id`.
