# Go put a very far expiry in the past

**Found by** a model that tested the clients from outside.

**How it showed.** A key with a time to live of 2^63 - 1 ms was said to have expired 292 million years ago.

**Cause.** `expiry` cast an unsigned time to `int64`.

**Fix.** It saturates, as C# does.

**Test.** `TestAnExpiryBeyondInt64StaysInTheFuture` in `sdk/go/partition_test.go`.

**Cost.** None.
