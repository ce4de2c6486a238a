# A write got an earlier version than a trade that its writer had seen

**Who found it.** A tester. The fault model had called it a limit.

**How it showed.** With no fault, in 20 trades of 20. A client saw that a sword had left Ada, and wrote a note to Bob. His versions, watchers and feed had the note before the sword.

**Cause.** A hold let writes to other keys by, and a decider's part can be read a commit before a holder's has its version.

**Fix.** [`leading/trade_order`](../../crates/partition/src/leading/trade_order.rs): a write waits for the writing holds that were there when it came. Any trade that its sender can have seen is among those.
Once such a hold is 200 ms old, its leader [probes](../../crates/shard/src/trades/probes.rs) the decider. If that has no decision, nobody has seen the trade, and the writes that came before the probe go on.
Otherwise it inquires when the hold is a second old, and lets writes by if it outlasts another second. Nothing stored or sent changes.

A trade is a write too. It waits at its `Locate`, or at its only preparation, so it holds nothing meanwhile. It does not wait for holds on its own keys, which it follows anyway, so a line stays as it was.

| option | verdict |
|---|---|
| A hold keeps every write and preparation out | Trades on one partition go in turn, and overlapping ones starve a write |
| Reserve the part's version when it prepares | A part then comes before a write that its decision may depend on, which is the same bug mirrored. A release leaves a gap (P17) |
| Commit the holds of a partition in the order in which they were taken | Cheaper for a busy holder. But a decided trade then waits for an undecided one, which may wait for its keys elsewhere: a circle that only an inquiry ends |
| Only wait, with no probe | That was the first form. A tester slowed a third part's disks to 500 ms, and a healthy holder's puts waited 900 ms, and some failed. Probing at once would be as slow as most waits, and a read for each hold |
| Never let writes by | It ends the last case too, and a dark decider then stops the whole partition. [The patch](a-write-before-a-trade-that-it-had-seen.patch) fails three stories of writes beside a dark decider |

**What is left.** A holder H that hears nothing of its decider D for two seconds. In one history D has decided, a client has read its part, and then writes to H. In the other, the client writes to H first, and then does what lets D decide.
H gets the same messages in both. The part must come before that write in the first, and after it in the second, so no choice of versions is right in both, even with gaps.
Refusing in both stops a `local` partition for another zone's outage (P34, P37). Hiding D's part until H has its version does the same to D's keys and watchers.

**In a line.** A tester found that this reaches trades whose own deciders are well. Forty sales were decided and seen, and stood behind one whose decider's zone was frozen, so a write passed them all.
Their versions follow that one's, and leave no gap (P17). So none of them has a version until its fate is known, and nor has a write that follows them. In one history the writer has seen them, and in the other not, and the shop cannot tell.
Refusing in both stops a whole shop for the zone of one buyer. Deciding each sale only after those ahead would end it, and would sell one at a time again. So it stays open, with an expected failure in `trades::order`.

**Slow disks.** The same tester needed no outage, only a zone whose syncs took 600 to 900 ms: an inquiry then outlasts its second. It now has three more of the slowest zone's syncs, up to two seconds.
Without that bound, a zone whose disks have stalled would keep writes for half a minute. With it they can wait four or five seconds, in place of two or three, and an attempt with less time fails as `contended`.
That alone left 15 and 6 changes out of order in the tester's runs of a minute. A trace showed lines whose commits had all come, and which the holder's own slow log took seconds to apply, since repeated commits break their chain.
So a hold has its time anew when its end comes, if those of all earlier holds have come too, up to an age of ten seconds. Three runs then had none of 15,158 out of order. Each of the two rules has a story in `trades::order` that fails without it.
We also guessed that a dead coordinator's sale could be inquired about too late for those behind it. Forty timings did not show that, so nothing was changed for it.

**Tests.** `trades::order`, and the expected failure `trades::neighbours::open_bug_a_write_that_follows…`.

**The model.** [`order`](../../crates/schema/tests/trades/order.rs) came after the fix. Three writes and trades race in three partitions, with keys apart, shared or in a line, beside probes, inquiries and an election.
In 11 configurations of 2,700 to 39,000 states, no request precedes one that its sender has seen, and none waits in a circle. It finds each of nine planted mistakes, and the case that is left.
Three of them spare a trade its wait at one kind of part, so the shop's cost below cannot be saved that way. It leaves out views, full partitions, a lost decider, and a leader that does not know that it is deposed.

**Cost.** A write to a partition that is in a trade waits for the rest of that trade, or for up to 200 ms and two round trips to its decider. If its coordinator has died that takes a second, and if its decider is dark two or three, once for each leader.
Until a roll has ended, a decider or coordinator of `bf22d2d2` does not keep this order. A trade of three parts or more reads each before it prepares. A new leader that may inherit a hold has writes wait for one round.

These are alternating runs of the first form, on four cores of a busy machine, with disks in memory and 2 ms between nodes. The lab's `trades` had nine nodes and 2,500 writes a second. Its noise hides any change, except perhaps at p99.9.

| ms | before | after |
|---|---|---|
| a write, p50 | 11.5, 8.2, 12.8 | 6.6, 10.4, 14.7 |
| p99 | 26.5, 15.6, 44.5 | 10.6, 21.4, 36.1 |
| p99.9 | 37, 23, 73 | 38, 54, 57 |
| a swap in a zone, p99 | 74, 49, 126 | 33, 62, 97 |

The shop had three nodes, and a closed loop for 4 s. One more client put another of its keys meanwhile. That put takes about twice as long, unless the shop decides. A shop whose sales share no key sells less.

| shop | sales a second, before | after | the put's p50 in ms, before | after |
|---|---|---|---|---|
| one line, 150 buyers | 1,732, 2,500 | 2,867, 2,286 | 21, 14 | 34, 39 |
| one line, 600 buyers | 3,726, 6,174 | 6,420, 3,736 | 39, 23 | 60, 99 |
| it decides | 4,342, 4,397 | 4,920, 3,259 | 12, 11 | 10, 15 |
| ten lines | 2,853, 2,635 | 2,220, 1,499 | 13, 14 | 32, 47 |
| a key for each sale | 3,953, 2,754 | 3,364, 2,662 | 13, 18 | 24, 30 |
