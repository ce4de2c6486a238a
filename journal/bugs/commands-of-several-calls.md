# Commands that made several calls answered wrongly

**Who found it.** A model that tested the clients from outside, and one that tested as a game would.

**How it showed.** A repeat of `del --prefix --request-id` deleted keys that were saved since. `scan` joined pages of several versions under one. `trade --json` gave results in another order than was typed.

**Cause.** Only a range delete's first write had the ID. A scan kept the last page's version. A trade's steps were sorted by partition, and the answer was printed as it came.

**Fix.** Each later write's ID is a hash of the one before, with the same time. So a repeat meets every result, and so does a repeat under the ID that a failure prints. A scan of several pages applies the changes between their versions, as a snapshot does. A trade's parts go in the order in which they are first named, and its answer is put back into the typed order. No SDK call repeats a range delete by itself.

**Test.** `crates/cli/tests/processes/commands.rs`.

**Cost.** A range delete with an ID must end within the result time, or it stops with `request_id_expired`. A scan of several pages reads its first page twice, and makes the partition keep changes for five minutes.
