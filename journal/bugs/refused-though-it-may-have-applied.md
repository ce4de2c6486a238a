# Two calls were called refused by nodes that could not know

**Who found it.** A model that tested trades from outside, and one that read the fixes.

**How it showed.** A new `IssuePartition` failed as `finished` if its node was paused for longer than the result time. The repeat over HTTP of a trade that had applied was `refused` once its keyspace was dropped.

**Cause.** A forgotten ID was taken for a finished match. And only the SDKs doubted `no_such_keyspace`.

**Fix.** The first fails as `request_id_expired`. Outside a stream, a write under the caller's own ID that meets `no_such_keyspace` has the fate `unknown`.

**Test.** `a_call_whose_id_the_registry_has_forgotten_is_not_told_that_its_match_has_finished` and `the_repeat_of_a_trade_is_not_called_refused_once_its_keyspace_is_dropped`.

**Cost.** A misspelt keyspace gets that fate too. A program that uses a stream with no SDK must draw that conclusion itself.
