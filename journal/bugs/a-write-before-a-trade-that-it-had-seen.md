# A write got an earlier version than a trade that its writer had seen

**Who found it.** A tester. The fault model had called it a limit.

**How it showed.** With no fault, in 20 trades of 20. A client saw that a sword had left Ada, and wrote a note to Bob. His versions, watchers and feed had the note before the sword.

**Cause.** A hold let writes to other keys by, and a decider's part can be read a commit before a holder's has its version.

**Fix.** [`leading/trade_order`](../../crates/partition/src/leading/trade_order.rs): a write waits for the writing holds that were there when it came. Any trade that its sender can have seen is among those.
A leader asks the decider of a hold that keeps a write waiting once that is a second old, and lets writes by if the hold outlasts another second. Nothing stored or sent changes.

A trade is a write too. It waits at its `Locate`, or at its only preparation, so it holds nothing meanwhile. It does not wait for holds on its own keys, which it follows anyway, so a line stays as it was.

| option | verdict |
|---|---|
| A hold keeps every write and preparation out | Trades on one partition go in turn, and overlapping ones starve a write |
| Reserve the part's version when it prepares | A part then comes before a write that its decision may depend on, which is the same bug mirrored. A release leaves a gap (P17) |
| Commit the holds of a partition in the order in which they were taken | Cheaper for a busy holder. But a decided trade then waits for an undecided one, which may wait for its keys elsewhere: a circle that only an inquiry ends |
| Ask the decider, without a fence, whether it has decided | As slow as the wait, and a new message for each hold |
| Never let writes by | It ends the last case too, and a dark decider then stops the whole partition. [The patch](a-write-before-a-trade-that-it-had-seen.patch) fails three stories of writes beside a dark decider |

**What is left.** A holder H that hears nothing of its decider D for two seconds. In one history D has decided, a client has read its part, and then writes to H. In the other, the client writes to H first, and then does what lets D decide.
H gets the same messages in both. The part must come before that write in the first, and after it in the second, so no choice of versions is right in both, even with gaps.
Refusing in both stops a `local` partition for another zone's outage (P34, P37). Hiding D's part until H has its version does the same to D's keys and watchers.

**Tests.** `trades::order`, and the expected failure `trades::neighbours::open_bug_a_write_that_follows…`.

**Cost.** A write to a partition that is in a trade waits for the rest of that trade, which may be in another zone. If its coordinator has died that takes a second, and if its decider is dark two or three, once for each leader.
A trade that is merely slow is begun again after one second, where it had one to two. A trade of three parts or more reads each before it prepares. A new leader that may inherit a hold has writes wait for one round.
