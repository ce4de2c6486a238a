# A drop waited for a zone that had been given up

**Who found it.** A tester.

**How it showed.** With one zone of three given up, the drop of a keyspace with f_z = 1 never ended.

**Cause.** A partition retires only once its past members have been told of its last move. Those in the lost zone never were.

**Fix.** It does not wait for those. If they return, they hear of the end from the members that they ask, or from the catalog.

**Test.** `a_retirement_does_not_wait_for_a_zone_that_was_given_up`, which also brings that zone back.
