# HTTP watchers each asked the leader

**Who found it.** The author of [pushed watches](../crowds.md#pushes).

**How it showed.** Thousands of HTTP or unary gRPC watchers of one partition got their changes seconds late.

**Cause.** Only a batched stream's steps used the node's subscriptions. Each of the others was a request to the leader, on its thread.

**Fix.** They take a pushed step with credit for one reply.

**Test.** `pushes::watchers_over_http_share_their_steps`. The delay of a real crowd was not measured again.

**Cost.** Each reply is decoded once more. Each watcher still has its own JSON.
