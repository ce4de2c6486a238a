# A lookup showed the values of another keyspace

**Found by** a model that tested trades from outside.

**How it showed.** A trade got a key of `vault`. A token that could read only the decider's keyspace asked for its `Outcome`, and was given the value.

**Cause.** The decider remembers all parts' results, and the lookup was checked against its keyspace alone.

**Fix.** At level 3 the result names the other keyspaces of which it tells something, and the frontend checks those.
Showing values only to the trade's own subject would need no level. But servers share their IDs, and any writer can copy a result to its own subject by using the ID again.

**Test.** `an_outcome_shows_nothing_of_a_keyspace_that_its_token_may_not_read`.

**Cost.** Those names, in each such result.

**A failed condition.** Its number was always shown, which tells one bit of another keyspace to whoever knows the trade. From level 5 such a result names that keyspace too, and the same test has it.

**What remains.** Results from before `finalize` are shown until they are forgotten. A rejection has no place for a keyspace, so a lookup shows that an action of another part met no integer, or a full partition.
