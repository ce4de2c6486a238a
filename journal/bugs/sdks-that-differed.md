# Two ways in which one SDK differed from the others

**Who found it.** A model that tested the clients from outside.

**How it showed.** Go's `BeginTransfer` delivered whatever the caller's buffer held later. Another SDK's repeat of a C# write with a range delete was `refused`, though the write had applied.

**Cause.** Go kept the caller's slice. C# sent the limit 1,000 where the others send none, so the two writes differed.

**Fix.** Go copies the value. TypeScript did already, and the values of Rust and C# cannot be changed. C# sends no limit unless it is given one. Making the node treat both alike would have made a retry differ from its first attempt during a rolling upgrade.

**Test.** `TestATransferKeepsItsItemWhenTheCallersBufferIsUsedAgain` in `sdk/go`, and "a range delete with no limit sends none" in the C# SDK's `WireTests.cs`.

**Cost.** One copy of an item.
