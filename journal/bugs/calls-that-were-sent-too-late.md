# Calls that were sent too late to be answered

**Who found it.** The lab, as [unanswered requests](../unanswered-requests.md). Its report now says how long before its deadline each was sent, and how late the client ended it. So do the simulator's stories.

**How it showed.** With 20 nodes and their load on one core, 4,000 to 20,000 calls of a run went unanswered. Nearly all of those listed had waited for credit, and had one attempt. Some had left with 241, 131 or 0 ms to go.

**Cause.** A client that has been held up puts its timers off, so that it reads its answers first. Credit that came meanwhile released calls that were past their cutoff. Only Go checked that.

**Fix.** Rust, and so Python, TypeScript and C# check it too. Such a call fails as `overloaded`, and is in no doubt.

**Test.** `a_call_that_had_no_credit_counts_as_unanswered_only_if_it_was_sent_in_the_end`. The shared cases cannot hold a client up, so TypeScript and C# have none.

**Cost.** None.

## What is left

That was the lesser part. Most had left with 0.5 to 2.4 s to go, to a node that then stood still for longer. The long dip shows the same on five seeds of 48, in three forms:

| seeds | the calls |
|---|---|
| 29 | left at their cutoff, for a node that seemed well because its clients had held back |
| 21, 23 | were sent again with about a second left. A call that has been sent once may always try |
| 30, 45 | left in the dip's first second, and their node answered [2 s after their timeouts](calls-that-waited-unread.md#what-is-left) |

**An attempt that failed** ([the patch](calls-that-were-sent-too-late.patch)) had a node ask for 1 s for a second after it had been starved. Seed 29 passed, and seed 21 left 20 calls unanswered for 196.
But every seed failed about 38,000 requests for 28,000, where the story allows 35,000, and the shorter dip broke its limits too. An SDK keeps back every old call while any time is asked for.
A client that timed its own attempts would know better than the node what a call needs. That is a change to four SDKs, and was not tried.

[A later attempt](calls-that-waited-unread.md#answers-first-and-earlier-timeouts), in the node, left only seed 29.
