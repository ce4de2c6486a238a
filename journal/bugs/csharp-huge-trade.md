# C# kept sending a trade that no node could read

**Found by** a model that tested the clients from outside.

**How it showed.** A trade of 300 full parts ended the client's streams 47 to 112 times, and then failed with an unknown fate.

**Cause.** Each transaction limited its own steps, but `TradeAsync` did not add them up, as the other SDKs do.

**Fix.** It adds them up, and refuses the trade as `TooManySteps`.

**Test.** "A trade with too many steps for a message is refused unsent", in `sdk/csharp/Tests~/ClientTests.cs`.

**Cost.** None.
