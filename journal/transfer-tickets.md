# Transfers use up a ticket

From level 4 on, [transfers are trades](transfers-by-trade.md). Tickets remain only in stored data.

**The problem.** An item must cross between partitions exactly once, and a stranger must be able to
finish the job after request results have expired. So the protection must be in the data. These
options were reasoned through, not measured.

| option | writes | why not |
|---|---|---|
| a request ID derived from the transfer's | 3 | Results last 2 minutes. After that a helper cannot tell whether the item arrived. |
| a mark of arrival in the destination | 3 | The mark can never go: a helper that read the parcel and then paused would deliver again. An inventory would grow with every trade. |
| the same, with a counter that each removal of a mark raises | 4, and 2 reads | Safe, but transfers into one busy partition keep spoiling each other's condition, and the counter stays for ever. |
| a sequence number for each pair of partitions | 3 | A key for every partner ever traded with, and one blocked item holds up those behind it. |
| **a ticket, made first and used up on arrival** | 4 | Chosen. |

With a ticket, "already delivered" is an absence, which needs no storage and never expires. A late
helper finds no ticket and does nothing. Nothing remains after a transfer, and transfers do not contend.

**What it costs.** One more write before the item leaves, and a stray ticket if the caller crashes
just then. We first meant helpers to carry such a transfer forward. But then the caller's own second
step fails, and it cannot tell "somebody finished it" from "the item had changed". So only the caller
may make an item leave, and strays are swept once the source's version shows that it never can.
