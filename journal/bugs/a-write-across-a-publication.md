# A write beside a whole restore was told that its ID was too old

**Who found it.** A reader of [editions](../editions.md#what-it-costs).

**How it showed.** A write that had only met the seal, for a second, then failed as `request_id_expired`: "this request ID is older than the results that are kept". That was untrue, and sent its reader to the clocks.

**Cause.** The new edition refuses every ID from before its publication, and used the words for a forgotten one.

**Fix.** The answer says what the node knows: the keyspace was restored since the ID was made, this attempt was not applied, and whether an earlier one was is unknown. A partition's own refusal names its three causes.

**Why the reason stays.** Take an ID from just before the publication. P28 forbids `request_id_expired` for it, and P93 demands that, used or not. No answer keeps both, and programs rely on the second.

| option | verdict |
|---|---|
| Apply it in the new edition | A write that the old one had applied, and fed to consumers, would apply twice (P23) |
| Ask the old edition first, whose seal is a final no | It breaks P93 for unused IDs, and cannot tell once that edition is dropped, dark or the last but one. Not built |
| Have an SDK draw a new ID if all its attempts were refused | It keeps both promises. But this reason also means that a trade has applied and lost its result, so it needs a new field in the API and in four SDKs. Not built |

**Test.** `recovery::editions` checks the reason, the fate and the words.

**Cost.** None.
