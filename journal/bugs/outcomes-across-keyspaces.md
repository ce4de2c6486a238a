# A lookup showed the values of another keyspace

**Found by** a model that tested trades from outside.

**How it showed.** A trade got a key of `vault`. A token that could read only the decider's keyspace asked for its `Outcome`, and was given the value.

**Cause.** The decider remembers all parts' results, and the lookup was checked against its keyspace alone.

**Fix.** At level 3 the result names the other keyspaces of which it tells something, and the frontend checks those.
Showing values only to the trade's own subject would need no level. But servers share their IDs, and any writer can copy a result to its own subject by using the ID again.

**Test.** `an_outcome_shows_nothing_of_a_keyspace_that_its_token_may_not_read`.

**Cost.** Those names, in each such result.

**A failed condition.** Its number was always shown, which tells one bit of another keyspace to whoever knows the trade. From level 5 such a result names that keyspace too, and the same test has it.

**A rejection.** It had no place for a keyspace, so a lookup showed that an action of another part had met no integer, or a full partition. From level 5 the coordinator wraps it with that part's keyspace,
and with those of all parts that read if it tells a size. The decider keeps it as it came, and the coordinator unwraps it for the trade's caller, whose token allows every part. The same test has it.
So a token that may not read a part which only puts is refused the outcome if that part was rejected.

**What remains.** Results from before `finalize` are shown until they are forgotten, since `bf22d2d2` cannot read the wrapper.
