# Refusals that another node, or an earlier attempt, belied

**Found by** models that tested the SDKs and the operator's commands from outside.

**How it showed.**

- A zone that had missed the end of a drop gave the fate `refused` to writes in a later keyspace of that name.
- A node that had missed a new signing key called its tokens bad, which failed an SDK's calls and ended its watches.
- A raw stream called a repeat `refused` after a drop, though its first attempt had applied.
- gRPC ignored `Idempotency-Key` as metadata, so a retry paid twice.

**Cause.** The router asks the root before it denies a name, but the frontend judged keys, sites, zones and drops by its own catalog. A stream left the doubt about repeats to the SDKs.

**Fix.** [`denials`](../../crates/server/src/frontend/denials.rs): such a refusal is final only once the root has shown that the catalog is the newest. Otherwise it is `not_serving`.
On a stream, `no_such_keyspace` has the fate `unknown` during a drop, and afterwards for an ID that is older than the node's catalog. The SDKs count their own attempts, and take it as a refusal of that one.
gRPC refuses the metadata that it does not honour.

**Tests.** `stale_catalog` with processes, the last two in the server's `stream` tests, and a case in `sdk/cases.json`.

**Cost.** Those refusals take a round trip to the root, or 2 s if it is out of reach. A node makes at most 50 such reads a second, however many callers wait.
